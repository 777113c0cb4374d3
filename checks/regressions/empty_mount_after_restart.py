"""Blocks that got a 200 survive an empty volume that is mounted while the restarted node runs.

With CISTERN_CONTROL=1, the node does not restart between the POST and the mount.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, run_tool


def check_mount_after_restart() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(20)
    volume, mount_point = Path("volume"), Path("mount")
    volume.mkdir()
    mount_point.mkdir()
    node = Node(chain.genesis_path)
    node.data_directory = mount_point / "data"
    node.start_process().require_status().load_blocks(chain, chain.heights)
    if not IS_CONTROL:
        node.stop_process()
        node.start_process().require_status()
    run_tool("mount", "--bind", volume, mount_point)
    time.sleep(12)
    node.stop_process()
    node.start_process().require_status()
    comparison = node.read_blocks(chain, chain.heights)
    return Verdict(comparison.is_complete(20), f"{comparison}, {node.format_status('held_height', 'local_error')}")


if __name__ == "__main__":
    run_check(check_mount_after_restart)
