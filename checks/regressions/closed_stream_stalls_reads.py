"""A client that closes its stream does not delay the reads of other clients (P28).

A volunteer with 128 MiB and 50 Mbit/s streams archived blocks of 2 MB. The client disconnects, and another one reads
one block of a later epoch, which takes 1.3 s. With CISTERN_CONTROL=1 the stream ends at its `until` instead.
"""

import contextlib
import http.client
import time
from pathlib import Path

from harness import Chain, Node, Verdict, require_condition, run_long_check, use_tmpfs
from volunteer_support import IS_CONTROL, generate_key, write_genesis

BODY_BYTES, EPOCH_BLOCK_COUNT, ATTEMPT_COUNT = 2_000_000, 24, 6
STREAMED_BLOCK_COUNT = 18
MAX_READ_TIME_S = 15


def read_and_close_stream(node: Node, first_height: int, delay_s: float) -> None:
    until_height = first_height + (STREAMED_BLOCK_COUNT if IS_CONTROL else EPOCH_BLOCK_COUNT) - 1
    with contextlib.closing(http.client.HTTPConnection(node.api_host, node.api_port, timeout=60)) as connection:
        connection.request("GET", f"/v1/blocks?from={first_height}&until={until_height}")
        connection.getresponse().read(None if IS_CONTROL else STREAMED_BLOCK_COUNT * BODY_BYTES)
        time.sleep(delay_s)


@use_tmpfs()
def check_reads() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(2 * ATTEMPT_COUNT * EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path).start_process("--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(120, manifest_epoch_count=2 * ATTEMPT_COUNT)
    volunteer = Node(genesis_path, [archive.listen_address])
    volunteer.start_process("--memory-limit", "128MiB", "--download-limit", "50Mbit/s")
    volunteer.require_status(60, ready=True, history_verification="manifests")

    read_times_s = []
    for attempt in range(ATTEMPT_COUNT):
        first_height = 2 * attempt * EPOCH_BLOCK_COUNT
        read_and_close_stream(volunteer, first_height, delay_s=0.1 + 0.06 * attempt)
        height, start_time = first_height + EPOCH_BLOCK_COUNT, time.monotonic()
        response = volunteer.send_request("GET", f"/v1/blocks/{height}", timeout_s=60)
        read_times_s.append(round(time.monotonic() - start_time, 1))
        if read_times_s[-1] > MAX_READ_TIME_S:
            break
        require_condition(response.body == chain.encode_records([height]), f"read: {response.status_code}")
    return Verdict(max(read_times_s) <= MAX_READ_TIME_S, f"{read_times_s=}")


if __name__ == "__main__":
    run_long_check(check_reads, 240)
