"""P19: a node restarts on a full disk and serves what it holds, also with `--archive`.

The archive and its index are unchanged, so the start has nothing to store. The control restarts without `--archive`.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, run_check, wait_until
from recovery_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs

EPOCH_BLOCK_COUNT = 160


def check_restart() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=32 << 10, epoch_bytes=5 << 20)
    chain.generate_history(2 * EPOCH_BLOCK_COUNT + 10)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    volume_path = mount_limited_tmpfs(Path("volume"), 16 << 20)
    node = Node(chain.genesis_path)
    node.data_directory = volume_path / "data"
    node.start_process("--archive", archive_path).require_status(ready=True).stop_process()
    fill_file_system(volume_path)

    node.start_process(*(() if IS_CONTROL else ("--archive", archive_path)))
    wait_until(lambda: node.has_status() or not node.is_running(), 30)
    heights = chain.heights[2 * EPOCH_BLOCK_COUNT if IS_CONTROL else 0 :]
    comparison = node.read_blocks(chain, heights)
    return Verdict(comparison.is_complete(len(heights)), f"{node.format_status('ready')}; {comparison}")


if __name__ == "__main__":
    run_check(check_restart)
