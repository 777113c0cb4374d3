"""`at_risk` means that too few holders exist (P20, docs/monitoring.md).

114 holders stay, and 90 are required. Four further nodes have `--max-connections 64`, and a client of each streams all
history repeatedly. None may report `at_risk` or lower `saved_height`. With CISTERN_CONTROL=1 no client reads.
"""

import threading
from pathlib import Path

from durability_support import IS_CONTROL, get_statuses, map_parallel, start_nodes
from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    run_long_check,
    update_schedule,
    use_tmpfs,
    wait_until,
)

BODY_BYTES, EPOCH_BLOCK_COUNT, EPOCH_COUNT = 60_000, 100, 4
HOLDER_COUNT, LIMITED_COUNT, MIN_SAVED_SLICES = 114, 4, 90
SAVED_HEIGHT = EPOCH_COUNT * EPOCH_BLOCK_COUNT - 1
AUDIT_INTERVAL_S, OBSERVATION_S = 30, 240


def repeat_stream(node: Node) -> None:
    while True:
        node.send_request("GET", f"/v1/blocks?from=0&until={SAVED_HEIGHT}", timeout_s=200)


@use_tmpfs()
def check_verdicts() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=BODY_BYTES * EPOCH_BLOCK_COUNT)
    chain.generate_history(SAVED_HEIGHT + 2)
    genesis_path, coding_lines = Path("small.toml"), f"slice_count = 256\nmin_saved_slices = {MIN_SAVED_SLICES}\n"
    genesis_path.write_text(update_schedule(chain.genesis_path).read_text() + coding_lines)
    disable_raw_imports()
    holders = [Node(genesis_path) for _ in range(HOLDER_COUNT)]
    import_distinct_slices(holders, chain.write_records(Path("archive.blocks"), chain.heights))
    seed_addresses = [holder.listen_address for holder in holders[:3]]
    start_nodes(holders, seed_addresses)
    nodes = [Node(genesis_path) for _ in range(LIMITED_COUNT)]

    def start_limited_node(node: Node) -> None:
        node.start_process("--slice-id", HOLDER_COUNT + nodes.index(node)).require_status()
        node.load_blocks(chain, chain.heights).stop_process()
        start_nodes([node], seed_addresses, "--max-connections", 64, "--audit-interval-s", AUDIT_INTERVAL_S)
        node.require_status(120, saved_height=SAVED_HEIGHT, unsaved_epoch_count=0)

    map_parallel(start_limited_node, nodes)
    for node in [] if IS_CONTROL else nodes:
        threading.Thread(target=repeat_stream, args=(node,), daemon=True).start()
    alarms: list[tuple[object, ...]] = []

    def record_alarms() -> bool:
        statuses = [status for status in get_statuses(nodes) if status.get("coverage_verdict") == "at_risk"]
        alarms.extend((status["saved_height"], status["coverage_alarm"]) for status in statuses)
        return bool(alarms)

    wait_until(record_alarms, OBSERVATION_S)
    running_count = sum(holder.is_running() for holder in holders)
    return Verdict(not alarms, f"{running_count} holders run; saved heights and alarms at risk: {alarms}")


if __name__ == "__main__":
    run_long_check(check_verdicts, 500)
