"""A chunked POST of one 2 MB block waits about 2 s beside steady uploads, not until one of those ends.

Three clients each send 48 MB in chunks at 1.2 MB/s to a node that accepts 48 MiB. With CISTERN_CONTROL=1, the POST of
one block declares its length.
"""

import contextlib
import http.client
import threading
import time
from collections.abc import Iterator

from harness import Chain, Node, Verdict, run_check, use_tmpfs
from network_support import IS_CONTROL

CLIENT_COUNT = 3
BYTES_PER_S = 1_200_000
CHUNK_BYTES = 65_536
DURATION_S = 42
MAX_LATENCY_S = 6


def generate_chunks(records: bytes) -> Iterator[bytes]:
    for offset in range(0, len(records), CHUNK_BYTES):
        yield records[offset : offset + CHUNK_BYTES]
        time.sleep(CHUNK_BYTES / BYTES_PER_S)


def post_body(node: Node, body: bytes | Iterator[bytes]) -> int | None:
    """An iterator is sent with chunked encoding."""
    with contextlib.closing(http.client.HTTPConnection(node.api_host, node.api_port, timeout=90)) as connection:
        try:
            connection.request("POST", "/v1/blocks", body)
            return connection.getresponse().status
        except OSError:
            return None


@use_tmpfs()
def check_latency() -> Verdict:
    chain = Chain(body_bytes=2_000_000).generate_history(24)
    records, record = chain.encode_records(chain.heights), chain.encode_records([0])
    node = Node(chain.genesis_path).start_process("--api-request-limit", "48MiB").require_status()
    for _ in range(CLIENT_COUNT):
        threading.Thread(target=post_body, args=(node, generate_chunks(records)), daemon=True).start()
    deadline, max_latency_s, status_codes = time.monotonic() + DURATION_S, 0.0, set()
    while (start_time := time.monotonic()) < deadline:
        status_codes.add(post_body(node, record if IS_CONTROL else iter([record])))
        max_latency_s = max(max_latency_s, time.monotonic() - start_time)
        time.sleep(1)
    return Verdict(status_codes == {200} and max_latency_s <= MAX_LATENCY_S, f"{status_codes=}, {max_latency_s=:.1f}")


if __name__ == "__main__":
    run_check(check_latency)
