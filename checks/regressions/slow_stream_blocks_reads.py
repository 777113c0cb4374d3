"""A read of one block does not wait for another client's stream (P28).

A volunteer with 256 MiB serves archived epochs of the default size. One client reads 45 blocks at 2 MB/s, and another
reads single blocks of the next epoch, which takes about 1 s each. With CISTERN_CONTROL=1 there is no stream.
"""

import http.client
import threading
import time
from pathlib import Path

from harness import Chain, Node, Verdict, require_condition, run_long_check, use_tmpfs
from volunteer_support import IS_CONTROL, generate_key, write_genesis

BODY_BYTES, EPOCH_BLOCK_COUNT, EPOCH_COUNT = 2_000_000, 135, 2
READ_COUNT, READ_INTERVAL_S, READ_TIMEOUT_S = 4, 3, 30
RANGE_BLOCK_COUNT, PIECE_BYTES, STREAM_BYTES_PER_S = 45, 100_000, 2_000_000


def read_range_steadily(node: Node) -> None:
    connection = http.client.HTTPConnection(node.api_host, node.api_port)
    connection.request("GET", f"/v1/blocks?from=0&until={RANGE_BLOCK_COUNT - 1}")
    response = connection.getresponse()
    while response.read(PIECE_BYTES):
        time.sleep(PIECE_BYTES / STREAM_BYTES_PER_S)


@use_tmpfs()
def check_reads() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path).start_process("--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(120, manifest_epoch_count=EPOCH_COUNT)
    volunteer = Node(genesis_path, [archive.listen_address]).start_process("--memory-limit", "256MiB")
    volunteer.require_status(60, ready=True)

    if not IS_CONTROL:
        threading.Thread(target=read_range_steadily, args=(volunteer,), daemon=True).start()
    read_times_s = []
    for index in range(READ_COUNT):
        time.sleep(READ_INTERVAL_S)
        height, start_time = EPOCH_BLOCK_COUNT + 5 * index, time.monotonic()
        response = volunteer.send_request("GET", f"/v1/blocks/{height}", timeout_s=READ_TIMEOUT_S)
        read_times_s.append(round(time.monotonic() - start_time, 1))
        if response.error == "TimeoutError":
            return Verdict(False, f"no response for {height=} within {READ_TIMEOUT_S} s: {read_times_s=}")
        require_condition(response.body == chain.encode_records([height]), f"read: {response.status_code}")
    return Verdict(True, f"{read_times_s=}")


if __name__ == "__main__":
    run_long_check(check_reads)
