"""P21: a drain verifies the repair droplets of its successor, and ends if they are intact.

The network shrinks as in drain_omits_repair_droplets.py. Two successors mint repair droplets, and one's decay.
Only the drain to the other may exit 0. With CISTERN_CONTROL=1 nothing decays, and both must.
"""

from pathlib import Path

from drain_omits_repair_droplets import (
    EPOCH_BLOCK_COUNT,
    KEPT_NODE_COUNT,
    MIN_SAVED_SLICES,
    NODE_COUNT,
    REPAIRING_NODE_COUNT,
    request_audit,
)
from durability_support import (
    IS_CONTROL,
    count_nodes,
    log_progress,
    map_parallel,
    require_nodes,
    start_nodes,
    wait_for_nodes,
)
from harness import Chain, Node, Verdict, flip_bit, import_distinct_slices, require_condition, run_long_check, use_tmpfs
from retention_support import run_drain
from volunteer_support import generate_key, write_genesis

CANDIDATE_COUNT = 8


@use_tmpfs()
def check_readback_of_repairs() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=EPOCH_BLOCK_COUNT << 20)
    chain.generate_history(EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")], min_saved_slices=MIN_SAVED_SLICES)
    nodes = [Node(genesis_path) for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    seed_addresses = [node.listen_address for node in nodes[:KEPT_NODE_COUNT]]
    start_nodes(nodes[:1], seed_addresses, "--manifest-key", "0.key")
    start_nodes(nodes[1:], seed_addresses)
    require_nodes(nodes, 90, manifest_epoch_count=1)
    map_parallel(request_audit, nodes[:REPAIRING_NODE_COUNT])
    require_nodes(nodes[:REPAIRING_NODE_COUNT], 120, saved_height=EPOCH_BLOCK_COUNT - 1, unsaved_epoch_count=0)
    log_progress("the epoch is saved")

    while len(nodes) > REPAIRING_NODE_COUNT:
        nodes.pop().delete_data()
    for _ in range(3):
        map_parallel(request_audit, [node for node in nodes if not node.get_status().get("repair_epoch_count")])
        if wait_for_nodes(nodes, lambda status: status["repair_epoch_count"], 30):
            break
    log_progress("nodes with repair droplets:", count_nodes(nodes, lambda status: status["repair_epoch_count"]))

    repairers = [node for node in nodes[KEPT_NODE_COUNT:] if node.get_status()["repair_epoch_count"]][:CANDIDATE_COUNT]
    successors = [
        Node(genesis_path, seed_addresses).start_process("--slice-id", nodes.index(node)) for node in repairers
    ]
    require_nodes(successors, 120, slice_epoch_count=1)
    for _ in range(3):
        map_parallel(request_audit, successors)
        if wait_for_nodes(successors, lambda status: status["repair_epoch_count"], 30):
            break
    pairs = [pair for pair in zip(repairers, successors, strict=True) if pair[1].get_status()["repair_epoch_count"]]
    require_condition(len(pairs) >= 2, f"only {len(pairs)} successors have minted")
    (first_node, intact_successor), (second_node, damaged_successor) = pairs[:2]

    first_result = run_drain(first_node, [intact_successor], 90)
    log_progress("drain to the intact successor:", first_result)
    repair_path = next((damaged_successor.data_directory / "slices").glob("*.repair"))
    if not IS_CONTROL:
        flip_bit(repair_path, repair_path.stat().st_size - 1)
    damaged_bytes = repair_path.read_bytes()
    second_result = run_drain(second_node, [damaged_successor], 60)
    # The successor may find the damage, and mint again.
    is_intact = IS_CONTROL or (repair_path.exists() and repair_path.read_bytes() != damaged_bytes)
    return Verdict(
        first_result.exit_code == 0
        and (is_intact or second_result.exit_code != 0)
        and (second_result.exit_code == 0 or not IS_CONTROL),
        f"exit codes {first_result.exit_code} and {second_result.exit_code}, {is_intact=}: {second_result}",
    )


if __name__ == "__main__":
    run_long_check(check_readback_of_repairs, 900)
