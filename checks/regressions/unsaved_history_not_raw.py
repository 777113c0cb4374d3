"""History that 130 nodes have imported survives the departure of 40% of them, without the archive.

Control: 210 nodes import it, which saves it.
"""

from pathlib import Path

from durability_support import IS_CONTROL, count_nodes, wait_for_nodes
from harness import Chain, Node, Verdict, import_distinct_slices, run_long_check, start_network, use_tmpfs

NODE_COUNT = 210 if IS_CONTROL else 130
SURVIVOR_COUNT = NODE_COUNT * 60 // 100
RETENTION_TIMEOUT_S = 45


@use_tmpfs()
def check_unsaved_history_not_raw() -> Verdict:
    chain = Chain(block_interval_ms=600_000, epoch_bytes=5 << 20).generate_history(81)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    start_network(nodes)
    wait_for_nodes(nodes, lambda status: status["unsaved_epoch_count"] or status["saved_height"], RETENTION_TIMEOUT_S)
    raw_holder_count = count_nodes(nodes, lambda status: status["unsaved_epoch_count"])
    alarm_count = count_nodes(nodes, lambda status: status["coverage_alarm"])
    for node in nodes[SURVIVOR_COUNT:]:
        node.kill_process()

    newcomer, output_path = Node(chain.genesis_path, [node.listen_address for node in nodes[:3]]), Path("output.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=30)
    comparison = chain.compare_file(output_path)
    return Verdict(
        comparison.is_complete(len(chain.blocks)),
        f"{raw_holder_count=}, {alarm_count=}; rebuild from {SURVIVOR_COUNT} of {NODE_COUNT}: {result}, {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_unsaved_history_not_raw, 300)
