"""Blocks that got a 200 survive a restart, and the node returns them (P17, P74).

A ledger feeds an empty node with a pin as docs/http-api.md says: it posts the pinned block, and continues at
each `next_height`. The node is restarted once it has confirmed and returned CONFIRMED_HEIGHTS, which are below the pin.
With CISTERN_CONTROL=1 the ledger first continues through the pin.
"""

import json

from harness import Chain, Node, Verdict, require_condition, run_check
from maintenance_support import IS_CONTROL, write_pinned_genesis

BLOCK_COUNT, PIN_HEIGHT, BATCH_BLOCK_COUNT = 1000, 900, 100
CONFIRMED_HEIGHTS = range(200)


def check_confirmed_blocks() -> Verdict:
    chain = Chain(body_bytes=2000).generate_history(BLOCK_COUNT)
    node = Node(write_pinned_genesis(chain, PIN_HEIGHT)).start_process().require_status()
    height, confirmed_heights = PIN_HEIGHT, set[int]()
    required_heights = set(chain.heights if IS_CONTROL else CONFIRMED_HEIGHTS)
    for _ in range(100):
        heights = chain.heights[height : height + BATCH_BLOCK_COUNT]
        response = node.post_blocks(chain, heights)
        confirmed_heights.update(heights if response.status_code == 200 else ())
        height = json.loads(response.body)["next_height"]
        if confirmed_heights >= required_heights:
            break
    comparison = node.read_blocks(chain, CONFIRMED_HEIGHTS)
    require_condition(comparison.is_complete(len(CONFIRMED_HEIGHTS)), f"before the restart: {comparison}")
    field_names = ("header_height", "held_height", "anchor_height")
    before = node.format_status(*field_names)
    require_condition(node.stop_process() == 0, "the node has not stopped cleanly")
    comparison = node.start_process().require_status().read_blocks(chain, CONFIRMED_HEIGHTS)
    return Verdict(
        comparison.is_complete(len(CONFIRMED_HEIGHTS)),
        f"before the restart: {before}; after it: {node.format_status(*field_names)}, {comparison}",
    )


if __name__ == "__main__":
    run_check(check_confirmed_blocks)
