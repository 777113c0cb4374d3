"""A joiner that needs history raw, and has no room for it, keeps its disk reserve and joins once the disk has grown.

Its only peer keeps 24 epochs raw, and its disk holds 14. Control: the disk holds 40.
"""

import shutil
import time
from pathlib import Path

from durability_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_long_check, run_tool, start_source_node, use_tmpfs, wait_until

EPOCH_COUNT = 24
EPOCH_BYTES = 5 << 20
BODY_BYTES = 16_384
LARGE_DISK_BYTES = 40 * EPOCH_BYTES
DISK_BYTES = LARGE_DISK_BYTES if IS_CONTROL else 14 * EPOCH_BYTES
# The reserve is 4 epochs. Slices and headers are written to it.
MIN_FREE_BYTES = 3 * EPOCH_BYTES


@use_tmpfs()
def check_joiner_keeps_disk_reserve() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BYTES // BODY_BYTES + 1)
    source = start_source_node(chain)
    disk_path = Path("disk")
    disk_path.mkdir()
    run_tool("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", disk_path)
    node = Node(chain.genesis_path, [source.listen_address])
    node.data_directory = disk_path / "data"
    node.start_process()
    time.sleep(20)
    free_bytes = shutil.disk_usage(disk_path).free
    status = node.format_status("ready", "unsaved_epoch_count", "local_error", "tail_alarm")
    run_tool("mount", "-o", f"remount,size={LARGE_DISK_BYTES}", disk_path)
    has_joined = wait_until(lambda: node.has_status(ready=True, unsaved_epoch_count=EPOCH_COUNT), 90)
    return Verdict(free_bytes >= MIN_FREE_BYTES and has_joined, f"{free_bytes=}, {has_joined=}; before: {status}")


if __name__ == "__main__":
    run_long_check(check_joiner_keeps_disk_reserve, 200)
