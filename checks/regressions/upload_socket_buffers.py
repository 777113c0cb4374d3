"""Resident memory and the receive buffers of API sockets together must stay within `--memory-limit`.

120 clients on loopback each post 16 MB at once, so most of them wait for space. In the control one client posts.
"""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor

from client_support import IS_CONTROL, read_peak_resident_bytes
from harness import Chain, Node, Verdict, run_check, use_tmpfs
from socket_buffers_uncapped import MEMORY_LIMIT_MIB, read_socket_bytes

CLIENT_COUNT = 1 if IS_CONTROL else 120


def check_socket_memory() -> Verdict:
    with use_tmpfs():
        chain = Chain(body_bytes=2_000_000).generate_history(8)
        records = chain.encode_records(chain.heights)
        options = ["--memory-limit", f"{MEMORY_LIMIT_MIB}MiB", "--api-request-limit", "16MiB"]
        node = Node(chain.genesis_path).start_process(*options).require_status()

        def post_records() -> list[int]:
            """Posts twice on one connection, whose buffer has grown during the first request."""
            connection = http.client.HTTPConnection(node.api_host, node.api_port, timeout=100)
            status_codes = []
            for _ in range(2):
                connection.request("POST", "/v1/blocks", records)
                response = connection.getresponse()
                response.read()
                status_codes.append(response.status)
            return status_codes

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures, socket_mib = [executor.submit(post_records) for _ in range(CLIENT_COUNT)], 0
            while not all(future.done() for future in futures):
                time.sleep(0.1)
                socket_mib = max(socket_mib, read_socket_bytes(node.api_address) >> 20)
        status_codes = {code for future in futures for code in future.result()}
        resident_mib = read_peak_resident_bytes(node) >> 20
    return Verdict(
        socket_mib + resident_mib <= MEMORY_LIMIT_MIB and status_codes == {200},
        f"{socket_mib=}, {resident_mib=}, {MEMORY_LIMIT_MIB=}, {status_codes=}",
    )


if __name__ == "__main__":
    run_check(check_socket_memory)
