"""Like lower_weight_not_announced.py, but the POST also has a new block, so the holder announces its new weight."""

from harness import run_check
from lower_weight_not_announced import check_lower_weight_not_announced

if __name__ == "__main__":
    run_check(lambda: check_lower_weight_not_announced(has_new_block=True))
