"""A node keeps draining across restarts (P22), and an unfinished drain overrides `--monthly-upload-limit`.

The node is at its limit, and restarts during a drain. Its successor must then get all blocks with no further command.
With CISTERN_CONTROL=1 the node does not restart.
"""

from harness import Chain, Node, Verdict, require_condition, run_check, wait_until
from maintenance_support import IS_CONTROL, run_drain

LIMIT_ARGUMENTS = ("--monthly-upload-limit", 2_000_000)
TIMEOUT_S = 30


def check_handover() -> Verdict:
    chain = Chain(body_bytes=1 << 17).generate_history(60)
    source = Node(chain.genesis_path).start_process(*LIMIT_ARGUMENTS).require_status()
    source.load_blocks(chain, chain.heights)
    successor = Node(chain.genesis_path, [source.listen_address]).start_process()
    source.require_status(is_upload_paused=True)
    successor.stop_process()
    result = run_drain(source, [successor], 1)
    require_condition(result.exit_code == 3, f"drain without its successor: {result}")
    if not IS_CONTROL:
        source.stop_process()
        source.start_process(*LIMIT_ARGUMENTS).require_status()
    successor.start_process()
    has_all_blocks = wait_until(lambda: successor.has_status(held_height=chain.heights[-1]), TIMEOUT_S)
    return Verdict(has_all_blocks, successor.format_status("held_height", "connected_peer_count"))


if __name__ == "__main__":
    run_check(check_handover)
