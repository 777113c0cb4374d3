"""A node whose output file is on a full volume still prunes saved epochs, and stays within the storage cap.

The data directory has a volume of its own with free space. With CISTERN_CONTROL=1 the output is a pipe that nobody
reads, which blocks the delivery too. `--min-saved-slices` is lowered, so that five nodes can save an epoch.
"""

import os
from pathlib import Path

from disk_support import IS_CONTROL, mount_limited_tmpfs
from durability_support import log_progress, require_nodes
from fault_support import measure_directory_bytes
from harness import Chain, Node, Verdict, run_long_check, use_tmpfs, wait_until

BODY_BYTES = 2 << 20
EPOCH_BLOCK_COUNT = 64
EPOCH_COUNT = 5
PRUNING_OPTIONS = ("--min-saved-slices", 3)
PRUNE_TIMEOUT_S = 70


def check_pruning() -> Verdict:
    epoch_bytes, block_count = EPOCH_BLOCK_COUNT * BODY_BYTES, EPOCH_COUNT * EPOCH_BLOCK_COUNT
    with use_tmpfs():
        chain = Chain(body_bytes=BODY_BYTES, epoch_bytes=epoch_bytes).generate_history(block_count)
        fed_node = Node(chain.genesis_path).start_process("--slice-id", 0, *PRUNING_OPTIONS).require_status()
        *holders, node = [Node(chain.genesis_path, [fed_node.listen_address]) for _ in range(4)]
        for slice_id, holder in enumerate(holders, 1):
            holder.start_process("--slice-id", slice_id, *PRUNING_OPTIONS)
        if IS_CONTROL:
            node.start_process("--slice-id", 4, "--output", "-", *PRUNING_OPTIONS, stdout=os.pipe()[1])
        else:
            output_path = mount_limited_tmpfs(Path("output"), 16 << 20) / "ledger.blocks"
            node.start_process("--slice-id", 4, "--output", output_path, *PRUNING_OPTIONS)
        nodes = [fed_node, *holders, node]
        require_nodes(nodes, 30, connected_peer_count=len(nodes) - 1)
        for end_height in range(EPOCH_BLOCK_COUNT, block_count + 1, EPOCH_BLOCK_COUNT):
            fed_node.load_blocks(chain, range(end_height - EPOCH_BLOCK_COUNT, end_height - 1))
            require_nodes(nodes, 30, held_height=end_height - 2)
            fed_node.load_blocks(chain, range(end_height - 1, end_height))
            require_nodes(nodes, 30, saved_height=end_height - 1)
            log_progress(node.format_status("saved_height", "stored_bytes"))

        cap_bytes = EPOCH_COUNT * epoch_bytes * 15 // 1000 + (1 << 20)
        is_within_cap = wait_until(lambda: node.get_status()["stored_bytes"] <= cap_bytes, PRUNE_TIMEOUT_S)
        status = node.format_status("saved_height", "unsaved_epoch_count", "tail_alarm", "storage_alarm", "local_error")
        return Verdict(
            is_within_cap, f"directory_bytes={measure_directory_bytes(node.data_directory)}, {cap_bytes=}, {status}"
        )


if __name__ == "__main__":
    run_long_check(check_pruning)
