"""P21: after `drain` exits 0, the data directory can be deleted with no loss.

A network saves an epoch and shrinks. Its nodes mint repair droplets, and it shrinks further, until the epoch is
rebuildable only with those. Nodes are then replaced as docs/retiring.md describes, each by a named successor with its
slice id, and deleted only after exit code 0. With CISTERN_CONTROL=1 the slices alone still suffice.
"""

from pathlib import Path

from durability_support import (
    IS_CONTROL,
    count_nodes,
    log_progress,
    map_parallel,
    require_nodes,
    start_nodes,
    wait_for_nodes,
)
from harness import Chain, Node, Verdict, import_distinct_slices, require_condition, run_long_check, use_tmpfs
from retention_support import run_drain
from volunteer_support import generate_key, write_genesis

NODE_COUNT = 112
MIN_SAVED_SLICES = 105
REPAIRING_NODE_COUNT = 94
SHRUNK_NODE_COUNT = 92 if IS_CONTROL else 82
KEPT_NODE_COUNT = 3
EPOCH_BLOCK_COUNT = 32


def rebuild_history(chain: Chain, genesis_path: Path, seed_addresses: list[str]) -> tuple[bool, str]:
    newcomer = Node(genesis_path, seed_addresses)
    output_path = Path(f"{newcomer.data_directory}.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=30)
    comparison = chain.compare_file(output_path)
    return comparison.is_complete(len(chain.blocks)), f"{result}, {comparison}"


def request_audit(node: Node) -> None:
    node.send_request("POST", "/v1/audits")


@use_tmpfs()
def check_replacement_of_repairers() -> Verdict:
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
    while len(nodes) > SHRUNK_NODE_COUNT:
        nodes.pop().delete_data()
    is_complete, summary = rebuild_history(chain, genesis_path, seed_addresses)
    require_condition(is_complete, f"the rebuild before the drains failed: {summary}")
    log_progress("the epoch is rebuildable")

    def replace_node(slice_id: int) -> int | None:
        successor = Node(genesis_path, [nodes[slice_id].listen_address, *seed_addresses])
        successor.start_process("--slice-id", slice_id)
        wait_for_nodes([successor], lambda status: status["slice_epoch_count"], 30)
        result = run_drain(nodes[slice_id], [successor], 20)
        if result.exit_code == 0:
            nodes[slice_id].delete_data()
            nodes[slice_id] = successor
        return result.exit_code

    exit_codes = map_parallel(replace_node, range(KEPT_NODE_COUNT, SHRUNK_NODE_COUNT), 8)
    repairer_count = count_nodes(nodes, lambda status: status["repair_epoch_count"])
    is_complete, summary = rebuild_history(chain, genesis_path, seed_addresses)
    return Verdict(
        is_complete,
        f"{exit_codes.count(0)} of {len(exit_codes)} drains exited 0, {repairer_count=}; rebuild: {summary}",
    )


if __name__ == "__main__":
    run_long_check(check_replacement_of_repairers, 900)
