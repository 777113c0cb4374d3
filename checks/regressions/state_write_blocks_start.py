"""A node starts on a full disk although it must replace its superblock.

In one directory, it is restored from a backup with the slice id that the node had before its first slice. The other
has lost it and `headers/tip`. With CISTERN_CONTROL=1, the disk is not full.
"""

from pathlib import Path

from disk_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs
from harness import Chain, Node, Verdict, list_superblock_copies, run_check, wait_until

DISK_BYTES = 20 << 20


def find_start_error(chain: Chain, *, restores_state: bool) -> str | None:
    disk_path = mount_limited_tmpfs(Path(f"disk-{restores_state}"), DISK_BYTES)
    node = Node(chain.genesis_path)
    node.data_directory = disk_path / "data"
    node.start_process("--slice-id", 1).require_status().stop_process()
    previous_copies = {path: path.read_bytes() for path in list_superblock_copies(node)}
    node.start_process("--slice-id", 2).require_status().load_blocks(chain, chain.heights)
    node.require_status(slice_epoch_count=1).stop_process()
    for path, contents in previous_copies.items():
        path.write_bytes(contents) if restores_state else path.unlink()
    if not restores_state:
        (node.data_directory / "headers/tip").unlink()
    if not IS_CONTROL:
        fill_file_system(disk_path)
    node.start_process()
    wait_until(lambda: node.get_status() or not node.is_running(), 30)
    return None if node.get_status() else f"{restores_state=}: {node.format_status()}"


def check_starts() -> Verdict:
    chain = Chain(body_bytes=16_384, epoch_bytes=6 << 20).generate_history(600)
    errors = [error for value in (True, False) if (error := find_start_error(chain, restores_state=value))]
    return Verdict(not errors, "; ".join(errors) or "both nodes started")


if __name__ == "__main__":
    run_check(check_starts)
