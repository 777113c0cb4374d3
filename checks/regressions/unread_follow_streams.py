"""Streams that have been unread for over 10 s must give way to a new stream.

Four clients, the limit at 128 MiB, follow a chain of 20 KB blocks and never read, like hung indexers. After 40 s
another client requests a range. The control has blocks of 2 MB.
"""

import http.client
import time

from client_support import IS_CONTROL, VariableChain, start_block_producer
from harness import Node, Verdict, require_condition, run_check

BODY_BYTES = 2_000_000 if IS_CONTROL else 20_000
HISTORY_BLOCK_COUNT = 10
STREAM_COUNT = 4
UNREAD_TIME_S = 40


def check_replacement() -> Verdict:
    chain = VariableChain()
    start_time_ms = chain.compute_start_time_ms(HISTORY_BLOCK_COUNT)
    for _ in range(HISTORY_BLOCK_COUNT):
        chain.append_block(BODY_BYTES, start_time_ms)
    node = Node(chain.genesis_path).start_process("--memory-limit", "128MiB").require_status()
    chain.post_records(node, chain.heights)
    start_block_producer(chain, node, BODY_BYTES)

    connections = [http.client.HTTPConnection(node.api_host, node.api_port, timeout=30) for _ in range(STREAM_COUNT)]
    responses = []
    for connection in connections:
        connection.request("GET", "/v1/blocks?from=0&follow=true")
        responses.append(connection.getresponse())
    require_condition(all(response.status == 200 for response in responses), "a stream within the limit was refused")
    time.sleep(UNREAD_TIME_S)
    response = node.send_request("GET", "/v1/blocks?from=0&until=5")
    detail = response.body.decode() if response.status_code != 200 else f"{len(response.body)} bytes"
    return Verdict(response.body == chain.encode_records(range(6)), f"status_code={response.status_code}, {detail}")


if __name__ == "__main__":
    run_check(check_replacement)
