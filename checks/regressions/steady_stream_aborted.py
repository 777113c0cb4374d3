"""A stream whose client reads steadily must not be aborted as unread when another request finds the limit reached.

Four consumers each read 64 KiB/s, in pieces every 125 ms, and a fifth client asks for a stream once a second. The
documented result is a 503 for the fifth. With `CISTERN_CONTROL=1` there is no fifth client.
"""

import http.client
import time

from client_support import IS_CONTROL
from harness import Chain, Node, Verdict, require_condition, run_check

STREAM_COUNT = 4
READ_BYTES = 8 << 10
READ_INTERVAL_S = 0.125
READ_COUNT = 240


def open_stream(node: Node) -> http.client.HTTPResponse:
    connection = http.client.HTTPConnection(node.api_host, node.api_port, timeout=30)
    connection.request("GET", "/v1/blocks?from=0")
    response = connection.getresponse()
    require_condition(response.status == 200, f"the stream returned {response.status}")
    return response


def is_aborted(response: http.client.HTTPResponse) -> bool:
    try:
        response.read()
    except (OSError, http.client.HTTPException):
        return True
    return False


def check_streams() -> Verdict:
    chain = Chain(body_bytes=2_000_000).generate_history(30)
    node = Node(chain.genesis_path).start_process("--memory-limit", "128MiB").require_status()
    node.load_blocks(chain, chain.heights)
    responses = [open_stream(node) for _ in range(STREAM_COUNT)]
    for index in range(READ_COUNT):
        for response in responses:
            response.read(READ_BYTES)
        if index % 8 == 0 and not IS_CONTROL:
            node.send_request("GET", "/v1/blocks?from=0&until=1")
        time.sleep(READ_INTERVAL_S)
    aborted_count = sum(map(is_aborted, responses))
    return Verdict(aborted_count == 0, f"{aborted_count=} of {STREAM_COUNT} streams that were read every 125 ms")


if __name__ == "__main__":
    run_check(check_streams)
