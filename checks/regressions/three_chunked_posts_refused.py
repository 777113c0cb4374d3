"""Ledgers that post at the same time, within the documented limits, must not be refused.

Each ledger posts a chunked body of 10 MB to a node with `--api-request-limit 16MiB`, at a steady 2 MB/s, for 12 s.
Trigger: three ledgers, whose bodies together are within "twice that". Control: the same with a limit of 32 MiB.
"""

import collections
import http.client
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from client_support import IS_CONTROL, VariableChain
from harness import Node, Verdict, require_condition, run_check, use_tmpfs

LEDGER_COUNT = 3
BLOCK_COUNT = 100
BODY_BYTES = 100_000
BYTES_PER_S = 2_000_000
PIECE_BYTES = 20_000
TIMEOUT_S = 12


def check_posts() -> Verdict:
    chain = VariableChain(max_block_bytes=BODY_BYTES)
    start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block(BODY_BYTES, start_time_ms)
    records = chain.encode_records(chain.heights)
    node = Node(chain.genesis_path).start_process("--api-request-limit", "32MiB" if IS_CONTROL else "16MiB")
    node.require_status()
    deadline = time.monotonic() + TIMEOUT_S

    def generate_pieces() -> Iterator[bytes]:
        for offset in range(0, len(records), PIECE_BYTES):
            time.sleep(PIECE_BYTES / BYTES_PER_S)
            yield records[offset : offset + PIECE_BYTES]

    def post_records(_index: int) -> list[int]:
        status_codes: list[int] = []
        while time.monotonic() < deadline:
            connection = http.client.HTTPConnection(node.api_host, node.api_port, timeout=30)
            connection.request("POST", "/v1/blocks", generate_pieces())
            status_codes.append(connection.getresponse().status)
            connection.close()
        return status_codes

    with ThreadPoolExecutor(LEDGER_COUNT) as executor:
        results = list(executor.map(post_records, range(LEDGER_COUNT)))
    counts = collections.Counter(code for codes in results for code in codes)
    require_condition(set(counts) <= {200, 503}, f"unexpected status codes: {results}")
    return Verdict(503 not in counts, f"status codes by ledger: {results}")


def check_on_tmpfs() -> Verdict:
    with use_tmpfs():
        return check_posts()


run_check(check_on_tmpfs)
