"""A joiner among 150 holders must use a quarter of a `--download-limit` of 64 kbit/s for verified data (P71).

The control has 512 kbit/s.
"""

from download_limit_exceeded import observe_joiner
from harness import Verdict, run_long_check, use_tmpfs


@use_tmpfs()
def check_join_progress() -> Verdict:
    *_, (allowed_bytes, status) = observe_joiner()
    verified_bytes = status["verified_bytes"]
    return Verdict(4 * verified_bytes >= allowed_bytes, f"{verified_bytes=}, {allowed_bytes=}")


if __name__ == "__main__":
    run_long_check(check_join_progress, 400)
