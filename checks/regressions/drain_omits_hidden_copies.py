"""P21 and invariant 11: a drain covers the slices that a node has copied, also while they are hidden.

Volunteers copy their slices from an archive node, which is then lost. They can rebuild the history, and are too few to
save it. Some restart with an empty `slices/`, as when its volume is not mounted, and are drained. Each is deleted after
exit code 0, and else restarts with its volume. With CISTERN_CONTROL=1 the volumes stay mounted.
"""

from pathlib import Path

from durability_support import IS_CONTROL, map_parallel, require_nodes
from harness import Chain, Node, Verdict, run_long_check, run_tool, use_tmpfs
from retention_support import run_drain
from volunteer_support import generate_key, start_volunteers, write_genesis

VOLUNTEER_COUNT = 92
RETIRED_COUNT = 10
EPOCH_BLOCK_COUNT = 32
DRAIN_TIMEOUT_S = 20


@use_tmpfs()
def check_drain_with_hidden_copies() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=EPOCH_BLOCK_COUNT << 20)
    chain.generate_history(EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path).start_process("--slice-id", 1000, "--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(60, manifest_epoch_count=1)
    volunteers = start_volunteers(genesis_path, [archive], VOLUNTEER_COUNT)
    require_nodes(volunteers, 150, ready=True, copied_epoch_count=1, held_height=EPOCH_BLOCK_COUNT)
    archive.delete_data()
    seed_addresses = [node.listen_address for node in volunteers[:3]]
    retiring_nodes = volunteers[-RETIRED_COUNT:]

    def start_node(node: Node) -> None:
        node.seed_addresses = seed_addresses
        node.start_process().require_status()

    def hide_slices(node: Node) -> None:
        node.stop_process()
        if not IS_CONTROL:
            run_tool("mount", "-t", "tmpfs", "tmpfs", node.data_directory / "slices")

    def retire_node(node: Node) -> int | None:
        start_node(node)
        exit_code = run_drain(node, volunteers[:1], DRAIN_TIMEOUT_S).exit_code
        node.stop_process()
        if not IS_CONTROL:
            run_tool("umount", node.data_directory / "slices")
        return exit_code

    map_parallel(hide_slices, retiring_nodes)
    exit_codes = map_parallel(retire_node, retiring_nodes, RETIRED_COUNT)
    for node, exit_code in zip(retiring_nodes, exit_codes, strict=True):
        if exit_code == 0:
            node.delete_data()
        else:
            start_node(node)
            node.send_request("DELETE", "/v1/drain")
    output_path = Path("output.blocks")
    result = Node(genesis_path, seed_addresses).run_rebuild("--output", output_path, timeout_s=30)
    comparison = chain.compare_file(output_path)
    return Verdict(comparison.is_complete(len(chain.blocks)), f"drain {exit_codes=}; rebuild: {result}, {comparison}")


if __name__ == "__main__":
    run_long_check(check_drain_with_hidden_copies, 400)
