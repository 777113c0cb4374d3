"""Proofs that cross many handovers must keep a node within `--memory-limit`.

Trigger: 20 clients each request a proof across 500 handovers of 100 validators (4.9 MB), and pause after the response
headers. Control: they request the proof of height 1, which crosses one handover.
"""

import http.client
import socket
from concurrent.futures import ThreadPoolExecutor

from client_support import IS_CONTROL, VariableChain, create_validator_keys, read_peak_resident_bytes
from harness import Node, Verdict, require_condition, run_long_check

HANDOVER_COUNT = 500
VALIDATOR_COUNT = 100
CLIENT_COUNT = 20
BODY_BYTES = 16_000
MEMORY_LIMIT_MIB = 64


def create_rotating_chain(handover_count: int) -> VariableChain:
    chain = VariableChain(ledger="rotating", max_block_bytes=BODY_BYTES, validator_count=VALIDATOR_COUNT)
    start_time_ms = chain.compute_start_time_ms(handover_count)
    for generation in range(1, handover_count + 1):
        next_keys = [*chain.validator_keys[1:], *create_validator_keys(generation, 1)]
        chain.append_block(BODY_BYTES, start_time_ms, next_keys=next_keys)
        chain.blocks[-1].certificate = chain.sign_block(chain.blocks[-1], range(VALIDATOR_COUNT))
    return chain


def check_proof_memory() -> Verdict:
    chain = create_rotating_chain(HANDOVER_COUNT)
    node = Node(chain.genesis_path).start_process("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB").require_status()
    chain.post_records(node, chain.heights)
    path = f"/v1/blocks/{1 if IS_CONTROL else chain.heights[-1]}/proof"

    def request_proof(_index: int) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection(node.api_host, node.api_port, timeout=180)
        connection.connect()
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536)
        connection.request("GET", path)
        return connection.getresponse()

    with ThreadPoolExecutor(2) as executor:
        responses = list(executor.map(request_proof, range(CLIENT_COUNT)))
    peak_mib = read_peak_resident_bytes(node) >> 20
    results = {(response.status, response.length) for response in responses}
    require_condition(any(code == 200 for code, _ in results), f"no proof was returned: {results}")
    return Verdict(peak_mib <= MEMORY_LIMIT_MIB, f"{peak_mib=}, {MEMORY_LIMIT_MIB=}, (status, length)={results}")


if __name__ == "__main__":
    run_long_check(check_proof_memory)
