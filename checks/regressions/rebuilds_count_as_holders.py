"""Concurrent `rebuild` commands, which exit by design, do not make a small network delete its only copies.

No node leaves and no fault is injected. With CISTERN_CONTROL=1 there are too few commands to reach 200 slices.
"""

from pathlib import Path

from durability_support import (
    IS_CONTROL,
    count_nodes,
    log_progress,
    require_nodes,
    start_nodes,
    summarize_statuses,
    wait_for_nodes,
)
from harness import Chain, CustomCommandNode, Node, Verdict, require_condition, run_long_check, use_tmpfs, wait_for_exit

NODE_COUNT = 60
REBUILD_COUNT = 100 if IS_CONTROL else 185
BODY_BYTES = 65_536
EPOCH_BLOCK_COUNT = 80
EPOCH_COUNT = 1
# The commands wait this long for their last block. That stands for the hours that real history takes after epoch 0.
OVERLAP_TIME_S = 60


@use_tmpfs()
def check_rebuilds_count_as_holders(*rebuild_command: str) -> Verdict:
    """`rebuild_command` replaces the tested binary in the concurrent commands."""
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 2)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    seed_addresses = [node.listen_address for node in nodes[:3]]
    start_nodes(nodes, seed_addresses)
    nodes[0].load_blocks(chain, chain.heights[:-1])
    require_nodes(nodes, 90, slice_epoch_count=EPOCH_COUNT, unsaved_epoch_count=EPOCH_COUNT)

    clients = [CustomCommandNode(chain.genesis_path, seed_addresses) for _ in range(REBUILD_COUNT)]
    for client in clients:
        client.set_base_command(*rebuild_command)
        # Port 0 is the default of `rebuild`. The address gives each client its own subnet.
        client.listen_address = f"{client.api_host}:0"
        client.start_process("--until-height", chain.heights[-1], "--timeout-s", 200, subcommand="rebuild")
    require_nodes(clients, 100, slice_epoch_count=EPOCH_COUNT)
    wait_for_nodes(nodes, lambda status: status["unsaved_epoch_count"] == 0, OVERLAP_TIME_S)
    log_progress(summarize_statuses(clients, "saved_height", "unsaved_epoch_count", "is_dialable"))
    nodes[0].load_blocks(chain, chain.heights[-1:])
    exit_codes = [wait_for_exit(client.process, 60) for client in clients]
    log_progress(summarize_statuses(nodes, "saved_height", "unsaved_epoch_count"))
    require_condition(count_nodes(nodes, bool) == NODE_COUNT, f"expected {NODE_COUNT} running nodes")

    pruned_count = count_nodes(nodes, lambda status: status["unsaved_epoch_count"] < EPOCH_COUNT)
    newcomer, output_path = Node(chain.genesis_path, seed_addresses), Path("output.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=20)
    comparison = chain.compare_file(output_path)
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(len(chain.blocks)),
        f"{exit_codes.count(0)} of {REBUILD_COUNT} rebuilds exited 0; all {NODE_COUNT} nodes are up, and "
        f"{pruned_count} have pruned; a later rebuild: {result}, {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_rebuilds_count_as_holders, 500)
