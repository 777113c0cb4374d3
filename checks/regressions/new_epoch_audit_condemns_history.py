"""`at_risk` means that too few holders exist (P20, docs/monitoring.md).

Epoch 0 is saved on 14 nodes, which all stay. The ledger posts epoch 1 to one of them, and the others are still
downloading it when that node audits it. With CISTERN_CONTROL=1 the audit waits until all have encoded it.
"""

import subprocess
from pathlib import Path

from durability_support import IS_CONTROL, count_nodes, require_nodes
from harness import Chain, Node, Verdict, get_binary_path, run_long_check, update_schedule, use_tmpfs

BODY_BYTES, EPOCH_BLOCK_COUNT = 100_000, 100
NODE_COUNT, MIN_SAVED_SLICES = 14, 8


@use_tmpfs()
def check_audit() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=BODY_BYTES * EPOCH_BLOCK_COUNT)
    chain.generate_history(2 * EPOCH_BLOCK_COUNT + 2)
    genesis_path, coding_lines = Path("small.toml"), f"slice_count = 256\nmin_saved_slices = {MIN_SAVED_SLICES}\n"
    genesis_path.write_text(update_schedule(chain.genesis_path).read_text() + coding_lines)
    nodes = [Node(genesis_path) for _ in range(NODE_COUNT)]
    fed_node, followers = nodes[0], nodes[1:]
    for slice_id, node in enumerate(nodes):
        node.seed_addresses = [seed.listen_address for seed in nodes[:2]]
        limit_arguments = [] if IS_CONTROL or node is fed_node else ["--download-limit", "2Mbit/s"]
        node.start_process("--slice-id", slice_id, *limit_arguments)
    require_nodes(nodes, 60)
    fed_node.load_blocks(chain, range(EPOCH_BLOCK_COUNT + 2))
    require_nodes(nodes, 180, saved_height=EPOCH_BLOCK_COUNT - 1)

    fed_node.load_blocks(chain, range(EPOCH_BLOCK_COUNT + 2, len(chain.blocks)))
    require_nodes(nodes if IS_CONTROL else [fed_node], 60, slice_epoch_count=2)
    subprocess.run([get_binary_path(), "coverage", "--audit", "1", "--api", fed_node.api_address], capture_output=True)
    status = fed_node.get_status()
    holder_count = count_nodes(followers, lambda status: status["slice_epoch_count"] >= 1)
    return Verdict(
        status["saved_height"] is not None and "epoch 0" not in (status["coverage_alarm"] or ""),
        f"{holder_count} peers hold epoch 0 and {MIN_SAVED_SLICES} are required; "
        + ", ".join(f"{name}={status[name]!r}" for name in ("saved_height", "coverage_verdict", "coverage_alarm")),
    )


if __name__ == "__main__":
    run_long_check(check_audit, 400)
