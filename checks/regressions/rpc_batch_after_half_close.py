"""A client that shuts down its sending side after its request gets the whole response to a batch (P91).

It posts batches of three `header` calls, as `nc -N` and `socat` do. With CISTERN_CONTROL=1 it does not shut down.
"""

import collections
import http.client
import json
import socket

from connector_support import RPC_PORT, CometChain, MockSource, start_fed_node
from harness import Node, Verdict, run_check
from volunteer_support import IS_CONTROL

BATCH_COUNT, CALL_COUNT = 20, 3


def send_batch(node: Node) -> str:
    body = json.dumps([{"id": index, "method": "header", "params": [index + 1]} for index in range(CALL_COUNT)])
    with socket.create_connection((node.api_host, RPC_PORT), timeout=30) as client:
        client.sendall(f"POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        if not IS_CONTROL:
            client.shutdown(socket.SHUT_WR)
        response = http.client.HTTPResponse(client)
        try:
            response.begin()
            replies = json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            return type(error).__name__
    return "complete" if sum("result" in reply for reply in replies) == CALL_COUNT else str(replies)


def check_batches() -> Verdict:
    chain = CometChain(dict.fromkeys(range(4), 10))
    for _ in range(10):
        chain.append_block()
    node = start_fed_node(MockSource(chain))
    outcomes = collections.Counter(send_batch(node) for _ in range(BATCH_COUNT))
    return Verdict(outcomes.keys() == {"complete"}, str(dict(outcomes)))


if __name__ == "__main__":
    run_check(check_batches)
