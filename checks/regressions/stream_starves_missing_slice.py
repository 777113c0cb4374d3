"""A node that was down while an epoch was sealed becomes ready although one stream reads history.

The node has memory for one epoch, and partial reads fail, as in stream_starves_read.py. With CISTERN_CONTROL=1 there
is no stream.
"""

import threading
import time
from pathlib import Path

from harness import Node, Verdict, disable_raw_imports, import_distinct_slices, run_long_check, use_tmpfs, wait_until
from stream_starves_read import BODY_BYTES, EPOCH_BLOCK_COUNT, EPOCH_COUNT, HOLDER_OPTIONS, NODE_OPTIONS
from stream_support import IS_CONTROL, UnevenChain, read_stream

SLICE_COUNT = 120
MISSED_EPOCH_COUNT = 2
READY_TIMEOUT_S = 80


def check_stream_starves_missing_slice() -> Verdict:
    with use_tmpfs():
        epoch_bytes = EPOCH_BLOCK_COUNT * BODY_BYTES
        chain = UnevenChain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=epoch_bytes)
        chain.generate_blocks(EPOCH_COUNT * EPOCH_BLOCK_COUNT)
        *holders, node = [Node(chain.genesis_path) for _ in range(SLICE_COUNT + 1)]
        disable_raw_imports()
        import_distinct_slices(holders, chain.write_records(Path("archive"), chain.heights))
        held_heights = chain.heights[: -MISSED_EPOCH_COUNT * EPOCH_BLOCK_COUNT]
        node.import_archive(chain.write_records(Path("archive"), held_heights), SLICE_COUNT)
        node.seed_addresses = [seed.listen_address for seed in holders[:3]]
        for holder in holders:
            holder.seed_addresses = node.seed_addresses
            holder.start_process(*HOLDER_OPTIONS)
        for holder in holders:
            holder.require_status(60, ready=True)
        time.sleep(30)

        node.start_process(*NODE_OPTIONS).require_status(header_height=chain.heights[-1])
        if not IS_CONTROL:
            threading.Thread(target=read_stream, args=(node, "/v1/blocks?from=0", 1e9, 1 << 30), daemon=True).start()
        start_time = time.monotonic()
        is_ready = wait_until(lambda: node.has_status(ready=True), READY_TIMEOUT_S)
        status = node.format_status("ready", "missing_slice_count", "unavailable_height", "downloaded_bytes")
        return Verdict(is_ready, f"{status} after {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    run_long_check(check_stream_starves_missing_slice, 400)
