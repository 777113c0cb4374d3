"""Blocks that got a 200 are readable after a stop of the node, a mount of the data volume and a restart.

Control: the volume is mounted before the node starts.
"""

from harness import run_check
from late_mount_hides_blocks import check_late_mount_hides_blocks

if __name__ == "__main__":
    run_check(lambda: check_late_mount_hides_blocks(is_stopped_first=True))
