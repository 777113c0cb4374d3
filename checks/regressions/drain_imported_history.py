"""History that 130 nodes have imported is never called safe, and survives the retirement of 40% without the archive.

A node is stopped only once its drain exits 0. The first attempts have no successor with the node's slice id, and the
second ones have. Control: 230 nodes import it, which saves it, so the first attempts succeed.
"""

import subprocess
from pathlib import Path

from durability_support import IS_CONTROL, count_nodes, log_progress, map_parallel, retire_node, wait_for_nodes
from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    get_binary_path,
    import_distinct_slices,
    run_archive_verify,
    run_long_check,
    start_network,
    use_tmpfs,
)

NODE_COUNT = 230 if IS_CONTROL else 130
RETIRED_COUNT = 4 if IS_CONTROL else NODE_COUNT * 40 // 100
MIN_QUORUM_COUNT = 16
ALARM_TIMEOUT_S = 90
DRAIN_TIMEOUT_S = 90 if IS_CONTROL else 30


def run_drain(node: Node, successors: list[Node]) -> int:
    options = [f"--timeout-s={DRAIN_TIMEOUT_S}", *(f"--successor={peer.listen_address}" for peer in successors)]
    command = [get_binary_path(), "drain", "--api", node.api_address, *options]
    return subprocess.run(command, capture_output=True, check=False).returncode


@use_tmpfs()
def check_drain_imported_history(*, has_raw_imports: bool = False) -> Verdict:
    chain = Chain(block_interval_ms=600_000, epoch_bytes=5 << 20).generate_history(81)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    if not has_raw_imports:
        disable_raw_imports()
    import_distinct_slices(nodes, archive_path)
    seed_addresses = start_network(nodes)
    alarm_names = ["coverage_alarm", "tail_alarm"] if has_raw_imports else ["coverage_alarm"]
    is_reported = IS_CONTROL or (
        wait_for_nodes(nodes, lambda status: any(status[name] for name in alarm_names), ALARM_TIMEOUT_S)
        and count_nodes(nodes, lambda status: status["saved_height"] is not None) == 0
        and run_archive_verify(chain, archive_path, seed_addresses[0]).exit_code == 3
    )
    archive_path.unlink()
    log_progress(f"{is_reported=}")

    slice_ids = range(NODE_COUNT - RETIRED_COUNT, NODE_COUNT)

    def run_first_drain(slice_id: int) -> tuple[int, bool]:
        """Returns the exit code, and whether it is right. Unsaved history must first be raw on the successors."""
        successors = nodes[: slice_id % 2]
        exit_code = run_drain(nodes[slice_id], successors)
        if IS_CONTROL or exit_code != 0:
            return exit_code, exit_code == (0 if IS_CONTROL else 3)
        raw_count = count_nodes(successors or nodes[: slice_ids[0]], lambda status: status["unsaved_epoch_count"])
        return exit_code, has_raw_imports and raw_count >= (len(successors) or MIN_QUORUM_COUNT)

    first_results = map_parallel(run_first_drain, slice_ids, RETIRED_COUNT)
    exit_codes = [exit_code for exit_code, _ in first_results]
    log_progress(f"{exit_codes=}")

    def replace_node(slice_id: int) -> None:
        if exit_codes[slice_ids.index(slice_id)] == 0:
            nodes[slice_id].kill_process()
        else:
            successor = Node(chain.genesis_path, seed_addresses).start_process("--slice-id", slice_id)
            retire_node(nodes[slice_id], [successor])

    map_parallel(replace_node, slice_ids, 4)
    output_path = Path("output.blocks")
    result = Node(chain.genesis_path, seed_addresses).run_rebuild("--output", output_path, timeout_s=30)
    comparison, drained_count = chain.compare_file(output_path), exit_codes.count(0)
    has_expected_codes = all(is_right for _, is_right in first_results)
    return Verdict(
        is_reported and has_expected_codes and comparison.is_complete(len(chain.blocks)),
        f"{is_reported=}, {drained_count=}; rebuild: {result}, {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_drain_imported_history, 600)
