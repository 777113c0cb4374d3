"""A node that a ledger feeds writes at most 3 times the bytes of 16 KiB blocks to the device.

Requires root and loop devices. It is small_block_writes.py with the target in place of the ratio that is reached.
"""

from harness import run_check
from small_block_writes import check_written_bytes

if __name__ == "__main__":
    run_check(lambda: check_written_bytes(max_source_ratio=3))
