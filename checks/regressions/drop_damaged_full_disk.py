"""`verify --drop-damaged` removes a damaged slice beyond lost headers on a full disk, and keeps the intact one.

With CISTERN_CONTROL=1, the disk is not full.
"""

from pathlib import Path

from disk_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs
from harness import Chain, Node, Verdict, flip_bit, list_files, run_check
from operator_support import run_subcommand

DISK_BYTES = 32 << 20
DROPLET_OFFSET = 20_000


def check_removal() -> Verdict:
    chain = Chain(epoch_bytes=6 << 20).generate_history(200)
    disk_path = mount_limited_tmpfs(Path("disk"), DISK_BYTES)
    node = Node(chain.genesis_path)
    node.data_directory = disk_path / "data"
    node.import_archive(chain.write_records(Path("archive.blocks"), chain.heights), 7)
    damaged_path, intact_path = list_files(node.data_directory, "*.slice")
    flip_bit(damaged_path, DROPLET_OFFSET)
    flip_bit(node.data_directory / "headers/tip", 100)
    if not IS_CONTROL:
        fill_file_system(disk_path)
    result = run_subcommand(node, "verify", "--drop-damaged")
    is_removed = not damaged_path.exists()
    return Verdict(is_removed and intact_path.exists(), f"{is_removed=}; {result}")


if __name__ == "__main__":
    run_check(check_removal)
