"""A joiner among 150 holders must finish its rebuild in twice the time that a `--download-limit` of 64 kbit/s needs.

The control has 512 kbit/s. `verified_bytes` does not measure progress, since elimination verifies an epoch at its end.
"""

import time
from pathlib import Path

from download_limit_exceeded import HOLDER_COUNT, LIMIT_BYTES_PER_S
from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    run_long_check,
    start_network,
    use_tmpfs,
    wait_until,
)

BODY_BYTES = 100_000
BLOCK_COUNT = 55
TIMEOUT_S = 2 * BLOCK_COUNT * BODY_BYTES / LIMIT_BYTES_PER_S


@use_tmpfs()
def check_join_progress() -> Verdict:
    chain = Chain(body_bytes=BODY_BYTES, epoch_bytes=BLOCK_COUNT * BODY_BYTES).generate_history(BLOCK_COUNT)
    holders = [Node(chain.genesis_path) for _ in range(HOLDER_COUNT)]
    disable_raw_imports()
    import_distinct_slices(holders, chain.write_records(Path("archive"), chain.heights))
    joiner = Node(chain.genesis_path, start_network(holders))
    start_time = time.monotonic()
    joiner.start_process("--download-limit", f"{LIMIT_BYTES_PER_S}B/s")
    is_rebuilt = wait_until(lambda: joiner.has_status(slice_epoch_count=1), TIMEOUT_S)
    status = joiner.format_status("verified_bytes", "downloaded_bytes", "unavailable_height")
    return Verdict(is_rebuilt, f"after {time.monotonic() - start_time:.0f} of {TIMEOUT_S:.0f} s: {status}")


if __name__ == "__main__":
    run_long_check(check_join_progress, 1600)
