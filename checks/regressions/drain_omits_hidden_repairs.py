"""P21 and invariant 11: a drain covers the repair droplets of a node, also while they are hidden.

The network shrinks as in drain_omits_repair_droplets.py, until its epoch is rebuildable only with repair droplets.
Nodes restart with an empty `slices/`, as when its volume is not mounted, and are drained to successors with their slice
ids. Each is deleted after exit code 0, and else restarts with its volume. With CISTERN_CONTROL=1 the volumes stay
mounted.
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
from harness import Chain, Node, Verdict, import_distinct_slices, require_condition, run_long_check, run_tool, use_tmpfs
from retention_support import run_drain
from volunteer_support import generate_key, write_genesis

NODE_COUNT = 112
MIN_SAVED_SLICES = 105
REPAIRING_NODE_COUNT = 94
SHRUNK_NODE_COUNT = 82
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
def check_drain_with_hidden_repairs() -> Verdict:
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
        node = nodes[slice_id]
        node.stop_process()
        if not IS_CONTROL:
            run_tool("mount", "-t", "tmpfs", "tmpfs", node.data_directory / "slices")
        node.start_process().require_status(60)
        result = run_drain(node, [successor], 20)
        node.stop_process()
        if not IS_CONTROL:
            run_tool("umount", node.data_directory / "slices")
        if result.exit_code == 0:
            node.delete_data()
            nodes[slice_id] = successor
        else:
            node.start_process().require_status(60).send_request("DELETE", "/v1/drain")
            successor.delete_data()
        return result.exit_code

    exit_codes = map_parallel(replace_node, range(KEPT_NODE_COUNT, SHRUNK_NODE_COUNT), 16)
    repairer_count = count_nodes(nodes, lambda status: status["repair_epoch_count"])
    is_complete, summary = rebuild_history(chain, genesis_path, seed_addresses)
    return Verdict(
        is_complete,
        f"{exit_codes.count(0)} of {len(exit_codes)} drains exited 0, {repairer_count=}; rebuild: {summary}",
    )


if __name__ == "__main__":
    run_long_check(check_drain_with_hidden_repairs, 900)
