"""Like `shards_renew_no_wait`, but the reader's link needs over a minute for 64 shards."""

from functools import partial

from harness import run_long_check
from shards_renew_no_wait import check_shards_renew_no_wait

if __name__ == "__main__":
    run_long_check(partial(check_shards_renew_no_wait, download_limit="250kbit/s", timeout_s=300), 800)
