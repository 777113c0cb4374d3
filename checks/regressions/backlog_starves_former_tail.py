"""P2 and guarantee 5: after a ledger's backlog of several epochs, no follower reports its blocks unavailable.

The ledger's outage begins within an epoch, and it then posts 600 blocks, or 7.5 epochs. Every uplink has 16 times the
chain's rate, so one copy of the backlog takes 80 s. No node fails. With CISTERN_CONTROL=1 the outage begins at a seal.
"""

import collections
import statistics
import time

from durability_support import IS_CONTROL, get_statuses, log_progress, require_nodes, start_nodes
from harness import Chain, Node, Verdict, get_unix_time_ms, run_long_check, use_tmpfs
from overload_support import Ledger

NODE_COUNT, BODY_BYTES, BLOCK_INTERVAL_MS, EPOCH_BLOCK_COUNT = 48, 65_536, 2000, 80
UPLOAD_BYTES_PER_S = 16 * BODY_BYTES * 1000 // BLOCK_INTERVAL_MS
INITIAL_BLOCK_COUNT = EPOCH_BLOCK_COUNT if IS_CONTROL else 10
BACKLOG_BLOCK_COUNT = 600
OBSERVATION_S, POLL_INTERVAL_S, MAX_UNAVAILABLE_POLL_COUNT = 130, 5, 4


@use_tmpfs()
def check_backlog() -> Verdict:
    chain = Chain(
        block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES
    )
    first_timestamp_ms = get_unix_time_ms() - (INITIAL_BLOCK_COUNT + BACKLOG_BLOCK_COUNT) * BLOCK_INTERVAL_MS
    for _ in range(INITIAL_BLOCK_COUNT):
        chain.append_block(first_timestamp_ms)
    fed_node, *followers = nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    start_nodes(nodes, [node.listen_address for node in nodes[:3]], "--upload-limit", UPLOAD_BYTES_PER_S)
    fed_node.load_blocks(chain, chain.heights)
    require_nodes(followers, 90, held_height=INITIAL_BLOCK_COUNT - 1)
    time.sleep(8)
    for _ in range(BACKLOG_BLOCK_COUNT):
        chain.append_block(first_timestamp_ms)
    ledger = Ledger(chain, fed_node)
    ledger.posted_count = INITIAL_BLOCK_COUNT
    ledger.start_thread()

    poll_counts: collections.Counter[int] = collections.Counter()
    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_S)
        statuses = [status for status in enumerate(get_statuses(followers)) if status[1]]
        indices = [index for index, status in statuses if status["unavailable_height"] is not None]
        poll_counts.update(indices)
        held_height = statistics.median(status["held_height"] for _, status in statuses)
        verified_count = statistics.median(status["verified_bytes"] // BODY_BYTES for _, status in statuses)
        log_progress(f"median {held_height=}, median {verified_count=}, unavailable_count={len(indices)}")
    failed_count = sum(count > MAX_UNAVAILABLE_POLL_COUNT for count in poll_counts.values())
    return Verdict(
        failed_count == 0,
        f"{failed_count} of {len(followers)} followers reported a block unavailable for over "
        f"{MAX_UNAVAILABLE_POLL_COUNT * POLL_INTERVAL_S} s; the fed node has {fed_node.format_status('held_height')}",
    )


if __name__ == "__main__":
    run_long_check(check_backlog, 360)
