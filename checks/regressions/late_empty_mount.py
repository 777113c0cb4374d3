"""Blocks that got a 200 before an empty data volume was mounted are readable afterwards.

Control: the volume is mounted before the node starts.
"""

from harness import run_check
from late_mount_hides_blocks import check_late_mount_hides_blocks

if __name__ == "__main__":
    run_check(lambda: check_late_mount_hides_blocks(is_volume_empty=True))
