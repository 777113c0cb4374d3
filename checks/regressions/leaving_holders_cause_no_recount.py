"""`saved_height` falls within 10 minutes once most holders have left (docs/durability.md).

An epoch is saved on 14 nodes, which have all dialed the seed to which the ledger posts. The operators of 10 run
`cistern drain`, and stop them after its timeout. With CISTERN_CONTROL=1 they stop them without a drain.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, map_parallel, require_nodes
from harness import Chain, Node, Verdict, run_long_check, update_schedule, use_tmpfs, wait_until
from retention_support import run_drain

BODY_BYTES, EPOCH_BLOCK_COUNT = 100_000, 100
NODE_COUNT, SURVIVOR_COUNT, MIN_SAVED_SLICES = 14, 4, 8
RECOUNT_TIMEOUT_S, DIAL_BACK_S = 600, 5


@use_tmpfs()
def check_saved_height() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=BODY_BYTES * EPOCH_BLOCK_COUNT)
    chain.generate_history(EPOCH_BLOCK_COUNT + 2)
    genesis_path, coding_lines = Path("small.toml"), f"slice_count = 256\nmin_saved_slices = {MIN_SAVED_SLICES}\n"
    genesis_path.write_text(update_schedule(chain.genesis_path).read_text() + coding_lines)
    nodes = [Node(genesis_path) for _ in range(NODE_COUNT)]
    for slice_id, node in enumerate(nodes):
        node.seed_addresses = [seed.listen_address for seed in nodes[:1]]
        node.start_process("--slice-id", slice_id).require_status()
    nodes[0].load_blocks(chain, chain.heights)
    require_nodes(nodes, 90, saved_height=EPOCH_BLOCK_COUNT - 1)

    time.sleep(DIAL_BACK_S)
    seed, leaving_nodes = nodes[0], nodes[SURVIVOR_COUNT:]
    if not IS_CONTROL:
        map_parallel(lambda node: run_drain(node, [], 3), leaving_nodes, len(leaving_nodes))
    for node in leaving_nodes:
        node.stop_process()
    has_fallen = wait_until(lambda: seed.has_status(saved_height=None), RECOUNT_TIMEOUT_S)
    return Verdict(
        has_fallen,
        f"{SURVIVOR_COUNT} holders remain and {MIN_SAVED_SLICES} are required; the seed has "
        f"{seed.format_status('saved_height', 'coverage_verdict', 'outbound_peer_count')}",
    )


if __name__ == "__main__":
    run_long_check(check_saved_height, 800)
