"""Like `rebuilds_count_as_holders`, with `rebuild` commands of release 0.1.0.

Requires CISTERN_PREVIOUS_BINARIES, the binary directory of commit 43f87ef.
"""

from fault_support import get_previous_binary_path
from harness import run_long_check
from rebuilds_count_as_holders import check_rebuilds_count_as_holders

if __name__ == "__main__":
    run_long_check(lambda: check_rebuilds_count_as_holders(get_previous_binary_path()), 500)
