"""Steady slow reads of pruned blocks must not download each block many times.

32 clients each read one block of 2 MB at 200 KB/s from a node with `--memory-limit 256MiB`.
With CISTERN_CONTROL=1, they read as fast as they can.
"""

import http.client
import random
import time
from concurrent.futures import ThreadPoolExecutor

from concurrent_reads_download_again import (
    MAX_DOWNLOAD_RATIO,
    PRUNED_BLOCK_COUNT,
    READ_COUNT,
    SCRIPT_TIMEOUT_S,
    create_network_node,
)
from disk_support import IS_CONTROL
from harness import Verdict, require_condition, run_long_check

PIECE_BYTES = 20_000
BYTES_PER_S = 200_000


def check_downloaded_bytes() -> Verdict:
    node = create_network_node()
    result = node.run_rebuild(timeout_s=120)
    require_condition(result.exit_code == 0, f"rebuild: {result}")
    node.start_process("--memory-limit", "256MiB").require_status(60, ready=True)
    initial_bytes, start_time = node.get_status()["downloaded_bytes"], time.monotonic()

    def read_block(height: int) -> int:
        connection = http.client.HTTPConnection(node.api_host, node.api_port, timeout=120)
        connection.request("GET", f"/v1/blocks/{height}")
        response, byte_count = connection.getresponse(), 0
        require_condition(response.status == 200, f"height {height} has the status code {response.status}")
        while piece := response.read(PIECE_BYTES):
            byte_count += len(piece)
            time.sleep(0 if IS_CONTROL else PIECE_BYTES / BYTES_PER_S)
        return byte_count

    with ThreadPoolExecutor(READ_COUNT) as executor:
        read_bytes = sum(executor.map(read_block, random.Random(1).sample(range(PRUNED_BLOCK_COUNT), READ_COUNT)))
    elapsed_s = time.monotonic() - start_time
    download_ratio = (node.get_status()["downloaded_bytes"] - initial_bytes) / read_bytes
    return Verdict(download_ratio <= MAX_DOWNLOAD_RATIO, f"{read_bytes=}, {download_ratio=:.1f}, {elapsed_s=:.0f}")


if __name__ == "__main__":
    run_long_check(check_downloaded_bytes, SCRIPT_TIMEOUT_S)
