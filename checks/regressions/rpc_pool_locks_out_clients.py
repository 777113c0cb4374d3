"""Beside clients that reuse their connections, a new client's call gets a result or error -32000 (P92).

400 clients call `header` in a loop, each on one connection. Another then calls `status`. With
CISTERN_CONTROL=1 there are 300, which is below the limit on connections.
"""

import contextlib
import http.client
import threading
import time

from connector_support import RPC_PORT, CometChain, MockSource, call_rpc, start_fed_node
from harness import Node, Verdict, run_check
from volunteer_support import IS_CONTROL

CLIENT_COUNT, MEMORY_LIMIT = 300 if IS_CONTROL else 400, "2GiB"
STATUS_TIMEOUT_S = 30


def repeat_calls(node: Node, call_counts: list[int], index: int) -> None:
    while True:
        connection = http.client.HTTPConnection(node.api_host, RPC_PORT)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            while True:
                connection.request("GET", "/header?height=1")
                connection.getresponse().read()
                call_counts[index] += 1


def check_calls() -> Verdict:
    chain = CometChain(dict.fromkeys(range(4), 10))
    for _ in range(10):
        chain.append_block()
    node, call_counts = start_fed_node(MockSource(chain), "--memory-limit", MEMORY_LIMIT), [0] * CLIENT_COUNT
    for index in range(CLIENT_COUNT):
        threading.Thread(target=repeat_calls, args=(node, call_counts, index), daemon=True).start()
    time.sleep(5)
    start_time = time.monotonic()
    try:
        outcome = "result" if "result" in call_rpc(node, "/status", timeout_s=STATUS_TIMEOUT_S) else "error"
    except (OSError, http.client.HTTPException) as error:
        outcome = type(error).__name__
    duration_s, unserved_count = round(time.monotonic() - start_time, 1), call_counts.count(0)
    return Verdict(outcome in {"result", "error"}, f"status: {outcome}, {duration_s=}, {unserved_count=}")


if __name__ == "__main__":
    run_check(check_calls)
