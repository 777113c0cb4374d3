"""P17: blocks that got a 200 survive a power loss, also one that destroys the sector which is being written.

A node confirms 20 blocks, and then one more. Each sector that the second POST overwrites in place is torn in its own
copy of the directory from before that POST: it has random bytes. In the control it is half new and half old, as
on a disk with powersafe overwrites.
"""

import random
import shutil
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, list_files, run_check, use_tmpfs

SECTOR_BYTES = 4096
CONFIRMED_HEIGHTS = range(20)
SNAPSHOT_PATH = Path("snapshot")


def list_torn_sectors(directory: Path, inodes: dict[Path, int]) -> list[tuple[Path, int, bytes]]:
    """Returns the relative path, offset and torn content of each sector that has changed in a file of `inodes`."""
    sectors = []
    for path, inode in inodes.items():
        if not path.exists() or path.stat().st_ino != inode:
            continue
        relative_path = path.relative_to(directory)
        old_bytes, new_bytes = (SNAPSHOT_PATH / relative_path).read_bytes(), path.read_bytes()
        for offset in range(0, len(old_bytes), SECTOR_BYTES):
            old_sector, new_sector = (content[offset : offset + SECTOR_BYTES] for content in (old_bytes, new_bytes))
            if old_sector != new_sector:
                half = SECTOR_BYTES // 2
                mixed_sector = new_sector[:half] + old_sector[half:]
                content = mixed_sector if IS_CONTROL else random.Random(offset).randbytes(len(new_sector))
                sectors.append((relative_path, offset, content))
    return sectors


@use_tmpfs()
def check_torn_sectors() -> Verdict:
    chain = Chain(body_bytes=20_100).generate_history(CONFIRMED_HEIGHTS.stop + 1)
    node = Node(chain.genesis_path).start_process().require_status()
    for height in CONFIRMED_HEIGHTS:
        node.load_blocks(chain, range(height, height + 1))
    shutil.copytree(node.data_directory, SNAPSHOT_PATH)
    # The superblock is written last, and has three copies.
    inodes = {path: path.stat().st_ino for path in list_files(node.data_directory) if "superblock" not in path.name}
    node.load_blocks(chain, chain.heights[-1:]).kill_process()
    sectors = list_torn_sectors(node.data_directory, inodes)

    losses = []
    for relative_path, offset, content in sectors:
        restarted_node = Node(chain.genesis_path)
        shutil.copytree(SNAPSHOT_PATH, restarted_node.data_directory)
        with (restarted_node.data_directory / relative_path).open("r+b") as file:
            file.seek(offset)
            file.write(content)
        restarted_node.start_process().require_status()
        responses = [
            restarted_node.send_request("GET", f"/v1/blocks/{height}", None, 5) for height in CONFIRMED_HEIGHTS
        ]
        heights = [height for height in CONFIRMED_HEIGHTS if responses[height].body != chain.encode_records([height])]
        if heights:
            losses.append(f"{relative_path} at offset {offset}: heights {heights}")
        restarted_node.kill_process()
    return Verdict(not losses, f"{len(sectors)} sectors were overwritten in place; lost confirmed blocks: {losses}")


if __name__ == "__main__":
    run_check(check_torn_sectors)
