"""One node's raw offer does not make the `storage` nodes of a saving network act as full ones (P62, P4).

45 dialable `storage` nodes have distinct slices, and `min_saved_slices` is 30. One dialable full node has a limit of
200, so it keeps every epoch raw and offers it. With CISTERN_CONTROL=1, that node is absent.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, get_statuses, start_nodes
from harness import Chain, Node, Verdict, import_distinct_slices, run_long_check, update_schedule, use_tmpfs
from overload_support import measure_raw_epochs

BODY_BYTES = 256 << 10
EPOCH_BLOCK_COUNT, EPOCH_COUNT = 24, 4
HOLDER_COUNT, MIN_SAVED_SLICES = 45, 30
SETTLE_S, OBSERVATION_S = 30, 100


@use_tmpfs()
def check_roles() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    default_genesis_path = Path("default.toml")
    default_genesis_path.write_text(update_schedule(chain.genesis_path).read_text())
    chain.genesis_path.write_text(f"{chain.genesis_path.read_text()}min_saved_slices = {MIN_SAVED_SLICES}\n")
    holders = [Node(chain.genesis_path) for _ in range(HOLDER_COUNT)]
    import_distinct_slices(holders, chain.write_records(Path("archive.blocks"), chain.heights))
    seed_addresses = [node.listen_address for node in holders[:3]]
    full_node = Node(default_genesis_path)
    if not IS_CONTROL:
        full_node.start_process().require_status().load_blocks(chain, chain.heights).stop_process()
    start_nodes(holders, seed_addresses, "--role", "storage")
    time.sleep(SETTLE_S)
    if not IS_CONTROL:
        start_nodes([full_node], seed_addresses)
    # Nodes that start later can draw the full node.
    for node in holders[-15:]:
        node.stop_process()
        node.start_process("--role", "storage").require_status()
    full_counts, deadline = [], time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        full_counts.append(sum(status.get("acting_role") == "full" for status in get_statuses(holders)))
        time.sleep(4)
    raw_counts = [len(measure_raw_epochs(node).keys() - {EPOCH_COUNT}) for node in holders]
    return Verdict(not any(full_counts) and not any(raw_counts), f"{full_counts=}, {raw_counts=}")


if __name__ == "__main__":
    run_long_check(check_roles, 260)
