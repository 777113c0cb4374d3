"""A joiner among 150 holders must keep a `--download-limit` of 64 kbit/s. The control has 512 kbit/s."""

import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from client_support import IS_CONTROL
from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    run_long_check,
    start_network,
    use_tmpfs,
)

HOLDER_COUNT = 150
LIMIT_BYTES_PER_S = 64_000 if IS_CONTROL else 8000
OBSERVATION_S = 140
# The documented burst: 5 s of the limit, and one TLS handshake of under 1 KB for each holder.
MAX_BURST_BYTES = 5 * LIMIT_BYTES_PER_S + 1000 * HOLDER_COUNT


def observe_joiner() -> Iterator[tuple[int, dict[str, Any]]]:
    """Yields the bytes that the limit has allowed so far and the joiner's status, every 5 s."""
    chain = Chain(body_bytes=100_000, epoch_bytes=8 << 20).generate_history(86)
    holders = [Node(chain.genesis_path) for _ in range(HOLDER_COUNT)]
    disable_raw_imports()
    import_distinct_slices(holders, chain.write_records(Path("archive"), chain.heights))
    joiner = Node(chain.genesis_path, start_network(holders))
    start_time = time.monotonic()
    joiner.start_process("--download-limit", f"{LIMIT_BYTES_PER_S}B/s")
    while time.monotonic() < start_time + OBSERVATION_S:
        time.sleep(5)
        status = joiner.require_status().get_status()
        yield int(LIMIT_BYTES_PER_S * (time.monotonic() - start_time)), status


@use_tmpfs()
def check_download_limit() -> Verdict:
    excess_bytes = max(status["downloaded_bytes"] - allowed_bytes for allowed_bytes, status in observe_joiner())
    return Verdict(excess_bytes <= MAX_BURST_BYTES, f"{excess_bytes=}, {MAX_BURST_BYTES=}")


if __name__ == "__main__":
    run_long_check(check_download_limit, 400)
