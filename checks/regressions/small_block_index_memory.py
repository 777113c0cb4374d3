"""The index of a raw epoch of small blocks must fit in the least `--memory-limit`.

It is `small_block_memory` with a limit of 64 MiB, and has the same control.
"""

from harness import run_long_check
from small_block_memory import check_memory

if __name__ == "__main__":
    run_long_check(lambda: check_memory(64 << 20))
