"""Resident memory and socket buffers together must stay within `--memory-limit`.

100 API clients on loopback each request a block of 2 MB, and never read. In the control they read it.
"""

import http.client
import re
import subprocess
import time

from client_support import IS_CONTROL, read_peak_resident_bytes
from harness import Chain, Node, Verdict, run_check

CLIENT_COUNT = 100
MEMORY_LIMIT_MIB = 64


def read_socket_bytes(address: str) -> int:
    """Returns the kernel memory of the receive and send queues of the sockets with the local `address`."""
    output = subprocess.run(["ss", "-tmn", "src", address], capture_output=True, text=True, check=True).stdout
    return sum(map(int, re.findall(r"[(,][rw](\d+)", output)))


def check_socket_memory() -> Verdict:
    chain = Chain(body_bytes=2_000_000).generate_history(1)
    node = Node(chain.genesis_path).start_process("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB").require_status()
    node.load_blocks(chain, chain.heights)
    connections = [http.client.HTTPConnection(node.api_host, node.api_port, timeout=60) for _ in range(CLIENT_COUNT)]
    for connection in connections:
        connection.request("GET", "/v1/blocks/0")
    responses = [connection.getresponse() for connection in connections]
    for response in responses if IS_CONTROL else []:
        response.read()
    time.sleep(1)
    socket_mib, resident_mib = read_socket_bytes(node.api_address) >> 20, read_peak_resident_bytes(node) >> 20
    return Verdict(
        socket_mib + resident_mib <= MEMORY_LIMIT_MIB and all(response.status == 200 for response in responses),
        f"{socket_mib=}, {resident_mib=}, {MEMORY_LIMIT_MIB=}",
    )


if __name__ == "__main__":
    run_check(check_socket_memory)
