"""A read of a pruned block is answered while one stream reads history, on a node with memory for one epoch.

The network has 120 slices, as after a loss of 40%, so partial reads fail and both consumers must rebuild an epoch.
With CISTERN_CONTROL=1 there is no stream.
"""

import threading
import time
from collections.abc import Sequence
from pathlib import Path

from harness import (
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    require_condition,
    run_long_check,
    use_tmpfs,
    wait_until,
)
from stream_support import IS_CONTROL, UnevenChain, read_stream

BODY_BYTES = 200_000
EPOCH_BLOCK_COUNT = 64
EPOCH_COUNT = 30
# The download of one epoch takes about 4 s.
NODE_OPTIONS = ("--memory-limit", "64MiB", "--download-limit", "4MB/s", "--repair", "false")
# The limit keeps the holders' audits from saturating the cores.
HOLDER_OPTIONS = ("--download-limit", "5KB/s", "--repair", "false")
READ_TIMEOUT_S = 70


def start_reading_node(slice_count: int) -> tuple[UnevenChain, Node]:
    """Starts `slice_count` nodes that hold only slices, and returns one that has finished its first read."""
    chain = UnevenChain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_blocks(EPOCH_COUNT * EPOCH_BLOCK_COUNT)
    nodes = [Node(chain.genesis_path) for _ in range(slice_count)]
    disable_raw_imports()
    import_distinct_slices(nodes, chain.write_records(Path("archive"), chain.heights))
    for node in nodes:
        node.seed_addresses = [seed.listen_address for seed in nodes[:3]]
        node.start_process(*(NODE_OPTIONS if node is nodes[-1] else HOLDER_OPTIONS))
    node = nodes[-1].require_status(120, ready=True)
    wait_until(lambda: node.get_status().get("known_address_count", 0) >= slice_count - 1, 60)
    time.sleep(20)
    wait_until(lambda: node.has_status(is_auditing=False), 60)
    response = node.send_request("GET", "/v1/blocks/0", timeout_s=READ_TIMEOUT_S)
    require_condition(response.status_code == 200, f"the first read returned {response}")
    return chain, node


def check_request_beside_streams(slice_count: int, stream_epochs: Sequence[int], heights: range) -> Verdict:
    """Opens a stream from each of `stream_epochs`, and then requests `heights`."""
    with use_tmpfs():
        chain, node = start_reading_node(slice_count)
        for epoch in () if IS_CONTROL else stream_epochs:
            arguments = (node, f"/v1/blocks?from={epoch * EPOCH_BLOCK_COUNT}", 1e9, 1 << 30)
            threading.Thread(target=read_stream, args=arguments, daemon=True).start()
            time.sleep(1)
        path = f"/v1/blocks/{heights[0]}" if len(heights) == 1 else f"/v1/blocks?from={heights[0]}&until={heights[-1]}"
        start_time, start_bytes = time.monotonic(), node.get_status()["downloaded_bytes"]
        response = node.send_request("GET", path, timeout_s=READ_TIMEOUT_S)
        downloaded_mb = (node.get_status()["downloaded_bytes"] - start_bytes) // 10**6
        return Verdict(
            response.body == chain.encode_records(heights),
            f"{path}: status {response.status_code}, error {response.error} and {len(response.body)} bytes after "
            f"{time.monotonic() - start_time:.1f} s; {downloaded_mb=}",
        )


def check_stream_starves_read() -> Verdict:
    height = (EPOCH_COUNT - 1) * EPOCH_BLOCK_COUNT + 7
    return check_request_beside_streams(120, [0], range(height, height + 1))


if __name__ == "__main__":
    run_long_check(check_stream_starves_read, 400)
