"""Once a full disk has space again, a read must not fail with a 503 that names the full disk.

Clients stream every epoch for `FAULT_DURATION_S` while the disk is full. The disk is then enlarged, and after
`RECOVERY_DELAY_S` one block is read. With CISTERN_CONTROL=1, the disk is not filled.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    run_long_check,
    run_tool,
    start_network,
    use_tmpfs,
)
from recovery_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs

NODE_COUNT = 105
BLOCK_COUNT = 2500
FIRST_HEIGHTS = (0, 500, 900, 1300, 1700, 2000)
FAULT_DURATION_S = 40
RECOVERY_DELAY_S = 5
READ_HEIGHT = 903
# Exceeds the longest delay of a decoder's retry.
READ_TIMEOUT_S = 170


def check_read_after_recovery() -> Verdict:
    with use_tmpfs():
        chain = Chain(body_bytes=16_000, epoch_bytes=6 << 20).generate_history(BLOCK_COUNT)
        nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
        reader, volume = nodes[-1], mount_limited_tmpfs(Path("volume"), 40 << 20)
        reader.data_directory = volume / "data"
        disable_raw_imports()
        import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
        start_network(nodes)
        reader.require_status(ready=True)
        time.sleep(10)
        if not IS_CONTROL:
            fill_file_system(volume)
        with ThreadPoolExecutor(len(FIRST_HEIGHTS)) as executor:
            for height in FIRST_HEIGHTS:
                executor.submit(reader.send_request, "GET", f"/v1/blocks?from={height}", None, FAULT_DURATION_S)
        run_tool("mount", "-o", "remount,size=200m", volume)
        time.sleep(RECOVERY_DELAY_S)
        start_time = time.monotonic()
        response = reader.send_request("GET", f"/v1/blocks/{READ_HEIGHT}", timeout_s=READ_TIMEOUT_S)
        is_correct = response.body == chain.encode_records([READ_HEIGHT])
        return Verdict(
            is_correct,
            f"HTTP {response.status_code} after {time.monotonic() - start_time:.0f} s, "
            f"error={None if is_correct else response.error or response.body[:200]}",
        )


if __name__ == "__main__":
    run_long_check(check_read_after_recovery, 300)
