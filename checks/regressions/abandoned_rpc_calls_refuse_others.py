"""Calls whose clients have left do not make the RPC refuse a stored block (P91, P92).

While the only peer of a reader is paused, clients call `block` for old heights at 50 calls/s, and close their
connections at once. Another then calls `block` for a stored height. With CISTERN_CONTROL=1 the peer is not paused.
"""

import signal
import socket
import time

from connector_support import RPC_PORT, CometChain, MockSource, call_rpc, start_fed_node, start_rpc_node
from harness import Verdict, require_condition, run_check
from volunteer_support import IS_CONTROL

BLOCK_COUNT, CLIENT_COUNT, REQUEST_INTERVAL_S, PROBE_COUNT, PROBE_INTERVAL_S = 60, 300, 0.02, 12, 5


def check_calls() -> Verdict:
    chain = CometChain(dict.fromkeys(range(4), 10), tip_index=BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block([bytes(100_000)])
    source = start_fed_node(MockSource(chain))
    reader = start_rpc_node(source.genesis_path, "--role", "reader", seed_addresses=[source.listen_address])
    reader.require_status(header_height=BLOCK_COUNT)
    require_condition("result" in call_rpc(reader, "/block"), "the first call has failed")
    if not IS_CONTROL:
        source.process.send_signal(signal.SIGSTOP)
    for index in range(CLIENT_COUNT):
        with socket.create_connection((reader.api_host, RPC_PORT)) as client:
            client.sendall(f"GET /block?height={1 + index % 20} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            time.sleep(REQUEST_INTERVAL_S)
    outcomes = []
    for _ in range(PROBE_COUNT):
        time.sleep(PROBE_INTERVAL_S)
        outcomes.append(call_rpc(reader, "/block").get("error", {}).get("data", "result")[:50])
    return Verdict(set(outcomes) == {"result"}, f"{outcomes=}")


if __name__ == "__main__":
    run_check(check_calls)
