"""A repeated POST of one pruned block does not make a ledger that obeys `next_height` post saved history again.

With CISTERN_CONTROL=1, no block is repeated.
"""

import json
import os
from pathlib import Path

from harness import (
    Chain,
    Node,
    Verdict,
    import_distinct_slices,
    require_condition,
    run_archive_verify,
    run_long_check,
    start_network,
    use_tmpfs,
    wait_until,
)

NODE_COUNT = 215  # More than the default min_saved_slices.
BLOCK_COUNT = 900  # Five sealed epochs of 160 blocks, and a tail.
REPEATED_HEIGHT = 100  # In the first epoch, which every saved_height covers.
BATCH_BLOCK_COUNT = 50
EPOCH_BLOCK_COUNT = 160
MAX_IDLE_PEER_COUNT = 190  # Fewer than min_saved_slices.


def post_blocks(node: Node, chain: Chain, heights: range) -> int:
    """Returns the `next_height` of the response."""
    response = node.post_blocks(chain, heights)
    require_condition(response.status_code == 200, f"POST /v1/blocks of {heights} returned {response}")
    return int(json.loads(response.body)["next_height"])


@use_tmpfs()
def check_live_ledger() -> Verdict:
    chain = Chain(body_bytes=32_768, epoch_bytes=5 << 20).generate_history(BLOCK_COUNT)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights[:-1])
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, archive_path)
    seed_addresses = start_network(nodes)
    is_saved = wait_until(lambda: run_archive_verify(chain, archive_path, seed_addresses[0]).exit_code == 0, 90)
    require_condition(is_saved, "verify --archive did not exit 0")

    def list_idle_nodes() -> list[Node]:
        statuses = ((node, node.get_status()) for node in nodes[3:])
        return [
            node
            for node, status in statuses
            if status.get("saved_height") and status["connected_peer_count"] <= MAX_IDLE_PEER_COUNT
        ]

    idle_nodes: list[Node] = []
    wait_until(lambda: idle_nodes.extend(list_idle_nodes()) or idle_nodes, 150)
    require_condition(idle_nodes, f"no node has a saved_height and at most {MAX_IDLE_PEER_COUNT} peers")
    node = idle_nodes[0]
    before = node.format_status("connected_peer_count", "saved_height", "stored_bytes")
    require_condition(
        post_blocks(node, chain, chain.heights[-2:-1]) == BLOCK_COUNT - 1,
        "next_height is not the tip before the repeat",
    )
    if os.environ.get("CISTERN_CONTROL") != "1":
        post_blocks(node, chain, range(REPEATED_HEIGHT, REPEATED_HEIGHT + 1))
    first_height = height = post_blocks(node, chain, chain.heights[-1:])
    repeated_count = 0
    while height < BLOCK_COUNT and repeated_count < 2 * BLOCK_COUNT:
        heights = chain.heights[height : height + BATCH_BLOCK_COUNT]
        height, repeated_count = post_blocks(node, chain, heights), repeated_count + len(heights)
    after = node.format_status("connected_peer_count", "saved_height", "stored_bytes")
    return Verdict(
        repeated_count <= EPOCH_BLOCK_COUNT,
        f"next_height={first_height}, {repeated_count=} of {BLOCK_COUNT}; before: {before}; after: {after}",
    )


if __name__ == "__main__":
    run_long_check(check_live_ledger)
