"""`rebuild --output` completes on a disk that holds history once, in a network that keeps all of it raw.

The 135 holders have enough slices for a rebuild, and too few to save an epoch. Needs 12 GB of memory.
Control: the disk holds history three times.
"""

import shutil
from pathlib import Path

from durability_support import IS_CONTROL, require_nodes, start_nodes
from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    run_long_check,
    run_tool,
    start_source_node,
    use_tmpfs,
)

HOLDER_COUNT = 135
EPOCH_COUNT = 16
EPOCH_BYTES = 5 << 20
BODY_BYTES = 16_384
DISK_BYTES = (48 if IS_CONTROL else 30) * EPOCH_BYTES


@use_tmpfs()
def check_retention_fills_output_disk() -> Verdict:
    chain = Chain(body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BYTES // BODY_BYTES + 1)
    holders = [Node(chain.genesis_path) for _ in range(HOLDER_COUNT)]
    disable_raw_imports()
    import_distinct_slices(holders, chain.write_records(Path("archive.blocks"), chain.heights))
    start_nodes(holders, [start_source_node(chain).listen_address])
    require_nodes(holders, 300, unsaved_epoch_count=EPOCH_COUNT)

    disk_path = Path("disk")
    disk_path.mkdir()
    run_tool("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", disk_path)
    node = Node(chain.genesis_path, [holder.listen_address for holder in holders[:3]])
    node.data_directory, output_path = disk_path / "data", disk_path / "history.blocks"
    result = node.run_rebuild("--output", output_path, timeout_s=60)
    comparison = chain.compare_file(output_path)
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(len(chain.blocks)),
        f"{result}, {comparison}, free_bytes={shutil.disk_usage(disk_path).free}",
    )


if __name__ == "__main__":
    run_long_check(check_retention_fills_output_disk, 600)
