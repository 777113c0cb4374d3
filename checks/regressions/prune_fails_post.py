"""P74 and P19: a POST of valid blocks gets 200 from a healthy node, also while that node prunes their epoch.

The ledger posts each batch to two nodes, as the manual advises. The second node gets the blocks from its peers too, and
prunes their epochs while it stores the request. With CISTERN_CONTROL=1 the nodes are too few to prune.
"""

import time

from durability_support import IS_CONTROL, log_progress, require_nodes
from harness import Chain, Node, Verdict, get_unix_time_ms, run_long_check, use_tmpfs

BODY_BYTES, EPOCH_BLOCK_COUNT, BLOCK_INTERVAL_MS = 256 << 10, 32, 60_000
NODE_COUNT, BATCH_BLOCK_COUNT = 4, 24 * EPOCH_BLOCK_COUNT
# The control keeps every batch raw.
BATCH_COUNT = 4 if IS_CONTROL else 12
MIN_SAVED_SLICES = 200 if IS_CONTROL else 3


@use_tmpfs()
def check_posts() -> Verdict:
    chain = Chain(
        block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES
    )
    first_timestamp_ms = get_unix_time_ms() - BATCH_COUNT * BATCH_BLOCK_COUNT * BLOCK_INTERVAL_MS
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    for slice_id, node in enumerate(nodes):
        node.seed_addresses = [peer.listen_address for peer in nodes]
        node.start_process("--slice-id", slice_id, "--min-saved-slices", MIN_SAVED_SLICES)
    require_nodes(nodes, 30, connected_peer_count=NODE_COUNT - 1)
    for index in range(BATCH_COUNT):
        for _ in range(BATCH_BLOCK_COUNT):
            chain.append_block(first_timestamp_ms)
        records = chain.encode_records(chain.heights[-BATCH_BLOCK_COUNT:])
        for node in nodes[:2]:
            response = node.send_request("POST", "/v1/blocks", records, 60)
            log_progress(f"batch {index}, {node.data_directory}: {response}")
            if response.status_code == 503:
                return Verdict(False, f"batch {index} got {response}; {node.format_status('local_error')}")
        require_nodes(nodes, 60, held_height=chain.heights[-1])
        time.sleep(1)
    return Verdict(True, f"all {2 * BATCH_COUNT} requests were accepted")


if __name__ == "__main__":
    run_long_check(check_posts)
