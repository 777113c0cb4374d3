"""Concurrent reads of adjacent blocks do not stall (P28).

Two clients of a volunteer with 128 MiB read ranges of archived blocks of 2 MB, which start one or two heights apart.
With CISTERN_CONTROL=1 the ranges do not touch.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Chain, Node, Verdict, run_long_check, use_tmpfs
from volunteer_support import IS_CONTROL, generate_key, write_genesis

BODY_BYTES, EPOCH_BLOCK_COUNT, ATTEMPT_COUNT = 2_000_000, 24, 60
RANGE_BLOCK_COUNT = 4
MAX_READ_TIME_S = 15


@use_tmpfs()
def check_reads() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(2 * EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path).start_process("--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(120, manifest_epoch_count=2)
    volunteer = Node(genesis_path, [archive.listen_address])
    volunteer.start_process("--memory-limit", "128MiB")
    volunteer.require_status(60, ready=True, history_verification="manifests")

    def read_range(first_height: int, delay_s: float) -> tuple[int | None, float]:
        time.sleep(delay_s)
        start_time = time.monotonic()
        path = f"/v1/blocks?from={first_height}&until={first_height + RANGE_BLOCK_COUNT - 1}"
        response = volunteer.send_request("GET", path, timeout_s=100)
        return response.status_code, round(time.monotonic() - start_time, 1)

    with ThreadPoolExecutor(2) as executor:
        for attempt in range(ATTEMPT_COUNT):
            height, distance = 10 + attempt % 10, 10 if IS_CONTROL else 1 + attempt % 2
            results = list(executor.map(read_range, (height, height - distance), (0, 0.003 * (attempt % 7))))
            if any(status_code != 200 or time_s > MAX_READ_TIME_S for status_code, time_s in results):
                return Verdict(False, f"{attempt=}; status codes and read times in seconds: {results}")
    return Verdict(True, f"{ATTEMPT_COUNT} pairs of reads took at most {MAX_READ_TIME_S} s each")


if __name__ == "__main__":
    run_long_check(check_reads, 400)
