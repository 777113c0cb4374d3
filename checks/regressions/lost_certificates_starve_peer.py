"""A holder that has lost one certificate file still supplies its bodies, its other certificates and its new blocks.

The joiner has no output, so no block waits for a certificate. With CISTERN_CONTROL=1, no file is deleted.
"""

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, list_files, run_check, wait_until

HISTORY_HEIGHTS, NEW_HEIGHTS = range(1500), range(1500, 1505)
JOIN_TIMEOUT_S = 60
FOLLOW_TIMEOUT_S = 30


def check_lost_certificates_starve_peer() -> Verdict:
    chain = Chain(body_bytes=4000).generate_history(NEW_HEIGHTS.stop)
    holder = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, HISTORY_HEIGHTS)
    holder.stop_process()
    if not IS_CONTROL:
        list_files(holder.data_directory, "*.certificates")[0].unlink()
    holder.start_process().require_status(held_height=HISTORY_HEIGHTS[-1])

    joiner = Node(chain.genesis_path, [holder.listen_address]).start_process()
    has_joined = wait_until(lambda: joiner.has_status(ready=True, held_height=HISTORY_HEIGHTS[-1]), JOIN_TIMEOUT_S)
    holder.load_blocks(chain, NEW_HEIGHTS)
    is_following = wait_until(lambda: joiner.has_status(held_height=NEW_HEIGHTS[-1]), FOLLOW_TIMEOUT_S)
    status = joiner.format_status("ready", "header_height", "held_height", "raw_certificate_count")
    return Verdict(has_joined and is_following, f"{has_joined=}, {is_following=}; joiner: {status}")


if __name__ == "__main__":
    run_check(check_lost_certificates_starve_peer)
