"""Certificates that were lost with `headers/tip` are reported, also after a peer has restored the headers.

The holder confirms blocks with all their certificates. A second node gets the same blocks with only the required ones.
One bit of the holder's `headers/tip` is flipped while it is stopped, and it restarts with the second node as its seed.
It must then withhold those blocks, or return `next_height` to them. With CISTERN_CONTROL=1, a certificate file is
deleted instead.
"""

import time

from disk_support import IS_CONTROL, post_for_next_height
from fault_support import load_sparse_blocks
from harness import (
    Chain,
    Node,
    Verdict,
    count_missing_certificates,
    flip_bit,
    list_files,
    omit_schedules,
    require_condition,
    run_check,
)

BLOCK_COUNT = 500
SETTLE_TIME_S = 5


def check_lost_certificates() -> Verdict:
    omit_schedules()
    chain = Chain(body_bytes=16_000).generate_history(BLOCK_COUNT + 1)
    heights = range(BLOCK_COUNT)
    holder = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, heights)
    require_condition(holder.stop_process() == 0, "the holder did not stop cleanly")
    peer = load_sparse_blocks(Node(chain.genesis_path).start_process().require_status(), chain, heights)
    if IS_CONTROL:
        list_files(holder.data_directory, "*.certificates")[0].unlink()
    else:
        tip_path = holder.data_directory / "headers" / "tip"
        flip_bit(tip_path, tip_path.stat().st_size // 2)

    holder.seed_addresses = [peer.listen_address]
    holder.start_process().require_status(header_height=heights[-1], held_height=heights[-1])
    time.sleep(SETTLE_TIME_S)
    status = holder.format_status("local_error", "history_verified")
    next_height = post_for_next_height(holder, chain, range(BLOCK_COUNT, BLOCK_COUNT + 1))
    if next_height <= BLOCK_COUNT:
        holder.load_blocks(chain, range(next_height, BLOCK_COUNT + 1))
    response = holder.send_request("GET", "/v1/blocks?from=0", timeout_s=60)
    require_condition(response.status_code == 200 and not response.error, f"HTTP {response.status_code}")
    missing_count = count_missing_certificates(chain, response.body)
    return Verdict(
        missing_count == 0,
        f"{status}, {next_height=}; after the ledger obeyed it, {missing_count} confirmed certificates are missing",
    )


if __name__ == "__main__":
    run_check(check_lost_certificates)
