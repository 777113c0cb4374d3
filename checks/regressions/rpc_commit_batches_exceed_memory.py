"""Batches of `commit` calls keep resident memory within `--memory-limit` (P107).

150 clients each send one batch of 10 `commit` calls for a chain of 150 validators, within the rate limit, and do not
read for a few seconds. Nor do 160 clients of the API that ask for a large block. With CISTERN_CONTROL=1 those are
absent, and the last call is `block`, so that the node streams the response.
"""

import json
import re
import socket
import time
from pathlib import Path

from connector_support import RPC_PORT, CometChain, MockSource, start_rpc_node
from harness import Verdict, require_condition, run_check
from volunteer_support import IS_CONTROL

VALIDATOR_COUNT, BLOCK_COUNT, CLIENT_COUNT, BATCH_CALL_COUNT = 150, 12, 150, 10
READER_COUNT, LARGE_BODY_BYTES = 0 if IS_CONTROL else 160, 1_500_000
MEMORY_LIMIT_MIB, REQUEST_INTERVAL_S = 72, 0.06


def check_memory() -> Verdict:
    chain = CometChain(dict.fromkeys(range(VALIDATOR_COUNT), 10), tip_index=BLOCK_COUNT)
    for _ in range(BLOCK_COUNT - 1):
        chain.append_block([b"transaction"])
    chain.append_block([bytes(LARGE_BODY_BYTES)])
    source = MockSource(chain)
    node = start_rpc_node(source.write_genesis("--max-block-bytes", "2MB"), "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB")
    result = source.feed_node(node)
    require_condition(result.exit_code == 0, f"cometbft feed: {result}")

    readers = [socket.create_connection((node.api_host, node.api_port)) for _ in range(READER_COUNT)]
    for reader in readers:
        reader.sendall(f"GET /v1/blocks/{BLOCK_COUNT} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    require_condition(all(reader.recv(12) == b"HTTP/1.1 200" for reader in readers), "a read of the API has failed")
    methods = ["commit"] * (BATCH_CALL_COUNT - 1) + ["block" if IS_CONTROL else "commit"]
    body = json.dumps([{"id": index, "method": name, "params": [index + 1]} for index, name in enumerate(methods)])
    request = f"POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    clients = [socket.socket() for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.connect((node.api_host, RPC_PORT))
        client.sendall(request)
        time.sleep(REQUEST_INTERVAL_S)
    time.sleep(3)
    peak_mib = int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[0]) >> 10
    return Verdict(peak_mib <= MEMORY_LIMIT_MIB, f"{peak_mib=}, {MEMORY_LIMIT_MIB=}")


if __name__ == "__main__":
    run_check(check_memory)
