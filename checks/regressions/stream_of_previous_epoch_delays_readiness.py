"""A node that has missed two epochs becomes ready without waiting for the consumers of its streams.

Two clients of a volunteer with 64 MiB read from different archived epochs up to the future tip, at 1 MB/s. Its peer
then returns with two further epochs. With CISTERN_CONTROL=1 each stream ends with its first epoch.
"""

import http.client
import threading
import time
from pathlib import Path

from harness import Chain, Node, Verdict, run_long_check, use_tmpfs, wait_until
from volunteer_support import IS_CONTROL, generate_key, write_genesis

BODY_BYTES, EPOCH_BLOCK_COUNT, ARCHIVED_EPOCH_COUNT, EPOCH_COUNT = 200_000, 400, 2, 4
STREAM_COUNT, PIECE_BYTES, STREAM_BYTES_PER_S = 2, 100_000, 1_000_000
READY_TIMEOUT_S = 30


def read_epoch_steadily(node: Node, epoch: int) -> None:
    connection = http.client.HTTPConnection(node.api_host, node.api_port)
    last_height = (epoch + 1 if IS_CONTROL else EPOCH_COUNT) * EPOCH_BLOCK_COUNT - 1
    connection.request("GET", f"/v1/blocks?from={epoch * EPOCH_BLOCK_COUNT}&until={last_height}&follow=true")
    response = connection.getresponse()
    while response.read(PIECE_BYTES):
        time.sleep(PIECE_BYTES / STREAM_BYTES_PER_S)


@use_tmpfs()
def check_readiness() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archived_count = ARCHIVED_EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights[:archived_count])
    archive = Node(genesis_path).start_process("--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(90, manifest_epoch_count=ARCHIVED_EPOCH_COUNT)
    volunteer = Node(genesis_path, [archive.listen_address]).start_process()
    volunteer.require_status(90, slice_epoch_count=ARCHIVED_EPOCH_COUNT).stop_process()
    archive.stop_process()
    archive.start_process("--archive", archive_path).require_status(header_height=archived_count - 1)
    archive.load_blocks(chain, chain.heights[archived_count:]).stop_process()

    volunteer.start_process("--memory-limit", "64MiB").require_status()
    for epoch in range(STREAM_COUNT):
        threading.Thread(target=read_epoch_steadily, args=(volunteer, epoch), daemon=True).start()
    time.sleep(2)
    archive.start_process("--archive", archive_path)
    volunteer.require_status(60, header_height=chain.heights[-1])
    start_time = time.monotonic()
    is_ready = wait_until(lambda: volunteer.has_status(ready=True), READY_TIMEOUT_S)
    status = volunteer.format_status("ready", "not_ready_reason", "missing_slice_count")
    return Verdict(is_ready, f"{status} after {time.monotonic() - start_time:.1f} s")


if __name__ == "__main__":
    run_long_check(check_readiness)
