"""Steady slow reads of pruned blocks must return their records, and not download each many times.

32 clients each read one block of 2 MB at 200 KB/s from a node with `--memory-limit 256MiB`.
With CISTERN_CONTROL=1, they read as fast as they can.
"""

import http.client
import mmap
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from concurrent_reads_download_again import (
    MAX_DOWNLOAD_RATIO,
    PRUNED_BLOCK_COUNT,
    READ_COUNT,
    SCRIPT_TIMEOUT_S,
    create_network_node,
)
from disk_support import IS_CONTROL
from harness import Verdict, require_condition, run_long_check

BODY_BYTES = 2_000_000
OUTPUT_PATH = Path("output.blocks")
PIECE_BYTES = 20_000
BYTES_PER_S = 200_000


def check_downloaded_bytes() -> Verdict:
    node = create_network_node()
    result = node.run_rebuild("--output", OUTPUT_PATH, timeout_s=120)
    require_condition(result.exit_code == 0, f"rebuild: {result}")
    node.start_process("--memory-limit", "256MiB").require_status(60, ready=True)
    initial_bytes, start_time = node.get_status()["downloaded_bytes"], time.monotonic()

    def read_block(height: int) -> bytes:
        connection = http.client.HTTPConnection(node.api_host, node.api_port, timeout=120)
        connection.request("GET", f"/v1/blocks/{height}")
        response, pieces = connection.getresponse(), []
        require_condition(response.status == 200, f"height {height} has the status code {response.status}")
        while piece := response.read(PIECE_BYTES):
            pieces.append(piece)
            time.sleep(0 if IS_CONTROL else PIECE_BYTES / BYTES_PER_S)
        return b"".join(pieces)

    heights = random.Random(1).sample(range(PRUNED_BLOCK_COUNT), READ_COUNT)
    with ThreadPoolExecutor(READ_COUNT) as executor:
        records = dict(zip(heights, executor.map(read_block, heights), strict=True))
    read_bytes = sum(map(len, records.values()))
    elapsed_s = time.monotonic() - start_time
    download_ratio = (node.get_status()["downloaded_bytes"] - initial_bytes) / read_bytes
    # `rebuild` has verified its output, so each record must occur in it.
    with OUTPUT_PATH.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as output:
        false_heights = [
            height for height, record in records.items() if len(record) < BODY_BYTES or output.find(record) < 0
        ]
    return Verdict(
        download_ratio <= MAX_DOWNLOAD_RATIO and not false_heights and len(set(records.values())) == READ_COUNT,
        f"{read_bytes=}, {download_ratio=:.1f}, {elapsed_s=:.0f}, {false_heights=}",
    )


if __name__ == "__main__":
    run_long_check(check_downloaded_bytes, SCRIPT_TIMEOUT_S)
