"""After a recount has found too few holders, `saved_height` "falls until enough answer" (docs/durability.md).

An epoch is saved on 14 nodes, of which 10 then leave for good. The first of the others whose `saved_height` falls is
restarted. With CISTERN_CONTROL=1 it is not restarted.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, require_nodes
from harness import Chain, Node, Verdict, require_condition, run_long_check, update_schedule, use_tmpfs, wait_until

BODY_BYTES, EPOCH_BLOCK_COUNT = 100_000, 100
NODE_COUNT, SURVIVOR_COUNT, MIN_SAVED_SLICES = 14, 4, 8
RECOUNT_TIMEOUT_S, OBSERVATION_S = 540, 20


@use_tmpfs()
def check_saved_height() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=BODY_BYTES * EPOCH_BLOCK_COUNT)
    chain.generate_history(EPOCH_BLOCK_COUNT + 2)
    genesis_path, coding_lines = Path("small.toml"), f"slice_count = 256\nmin_saved_slices = {MIN_SAVED_SLICES}\n"
    genesis_path.write_text(update_schedule(chain.genesis_path).read_text() + coding_lines)
    nodes = [Node(genesis_path) for _ in range(NODE_COUNT)]
    for slice_id, node in enumerate(nodes):
        node.seed_addresses = [seed.listen_address for seed in nodes[:2]]
        node.start_process("--slice-id", slice_id)
    require_nodes(nodes, 60)
    nodes[0].load_blocks(chain, chain.heights)
    require_nodes(nodes, 90, saved_height=EPOCH_BLOCK_COUNT - 1)

    survivors = nodes[:SURVIVOR_COUNT]
    for node in nodes[SURVIVOR_COUNT:]:
        node.delete_data()
    has_fallen = wait_until(lambda: any(node.has_status(saved_height=None) for node in survivors), RECOUNT_TIMEOUT_S)
    require_condition(has_fallen, f"no saved_height has fallen in {RECOUNT_TIMEOUT_S} s")
    node = next(node for node in survivors if node.has_status(saved_height=None))
    if not IS_CONTROL:
        node.stop_process()
        node.start_process().require_status(header_height=chain.heights[-1])
    time.sleep(OBSERVATION_S)
    return Verdict(
        node.has_status(saved_height=None),
        f"{SURVIVOR_COUNT} holders remain and {MIN_SAVED_SLICES} are required; {OBSERVATION_S} s after the height "
        f"fell: {node.format_status('saved_height', 'coverage_verdict', 'coverage_alarm')}",
    )


if __name__ == "__main__":
    run_long_check(check_saved_height, 800)
