"""Blocks that got a 200 while the disk of a subdirectory was unmounted stay readable after it is mounted again.

`raw/` is on its own volume when the node starts. Control: the volume stays mounted.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, mount_tmpfs, run_check, run_tool, wait_until

VOLUME_HEIGHTS = range(120)
RECOVERY_TIMEOUT_S = 15


def check_remounted_subdirectory() -> Verdict:
    # The first epoch ends at height 127.
    chain = Chain(block_interval_ms=600_000, epoch_bytes=8 << 20).generate_history(140)
    node = Node(chain.genesis_path)
    node.start_process().require_status().stop_process()
    volume, mount_point = mount_tmpfs(Path("volume")), node.data_directory / "raw"
    run_tool("mount", "--bind", volume, mount_point)
    node.start_process().require_status().load_blocks(chain, VOLUME_HEIGHTS)
    if not IS_CONTROL:
        run_tool("umount", "--lazy", mount_point)
    time.sleep(2)
    later_heights = chain.heights[len(VOLUME_HEIGHTS) :]
    if not wait_until(lambda: node.post_blocks(chain, later_heights).status_code == 200, 10):
        return Verdict(True, "the node acknowledged nothing without the volume")
    if not IS_CONTROL:
        run_tool("mount", "--bind", volume, mount_point)
    time.sleep(RECOVERY_TIMEOUT_S)
    node.stop_process()
    comparison = node.start_process().require_status().read_blocks(chain, chain.heights)
    return Verdict(
        comparison.is_complete(len(chain.blocks)),
        f"{comparison} of {len(chain.blocks)} acknowledged blocks; {node.format_status('local_error')}",
    )


if __name__ == "__main__":
    run_check(check_remounted_subdirectory)
