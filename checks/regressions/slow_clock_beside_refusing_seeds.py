"""As slow_clock_behind_partition.py, but the two seeds refuse connections."""

from harness import run_check
from slow_clock_behind_partition import check_unreachable_seeds

if __name__ == "__main__":
    run_check(lambda: check_unreachable_seeds("reject"))
