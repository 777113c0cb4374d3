"""A follower behind nginx, configured as in `docs/http-api.md`, gets a whole block before the next one is posted.

It needs `nginx` in PATH. With CISTERN_CONTROL=1 the configuration also has `proxy_buffering off`.
"""

import http.client
import subprocess
import threading
from pathlib import Path

from client_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, wait_until

HISTORY_BLOCK_COUNT = 10
NEW_BLOCK_COUNT = 4
DELIVERY_TIMEOUT_S = 3
PROXY_PORT = 8080


def start_proxy(node: Node) -> Node:
    """Returns a client of the proxy."""
    directory, proxy = Path.cwd(), Node(node.genesis_path)
    proxy.api_host, proxy.api_port = "127.0.0.1", PROXY_PORT
    modules = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    temporary_paths = " ".join(f"{module}_temp_path {directory}/{module};" for module in modules)
    Path("nginx.conf").write_text(
        f"daemon off; master_process off; user root; pid {directory}/nginx.pid; events {{}}\n"
        f"http {{ access_log off; {temporary_paths} server {{ listen 127.0.0.1:{PROXY_PORT}; location / {{\n"
        f"proxy_pass http://{node.api_address}; proxy_http_version 1.1;\n"
        f"{'proxy_buffering off;' if IS_CONTROL else ''} }} }} }}\n"
    )
    proxy.process = subprocess.Popen(["nginx", "-c", directory / "nginx.conf", "-e", directory / "nginx.log"])
    return proxy.require_status()


def check_follower_behind_nginx() -> Verdict:
    chain = Chain().generate_history(HISTORY_BLOCK_COUNT + NEW_BLOCK_COUNT)
    node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(HISTORY_BLOCK_COUNT))
    proxy, received = start_proxy(node), bytearray()

    def follow_blocks() -> None:
        connection = http.client.HTTPConnection(proxy.api_host, proxy.api_port)
        connection.request("GET", f"/v1/blocks?from={HISTORY_BLOCK_COUNT}&follow=true")
        response = connection.getresponse()
        while piece := response.read1():
            received.extend(piece)

    def count_missing_bytes(height: int) -> int:
        node.load_blocks(chain, range(height, height + 1))
        expected = chain.encode_records(range(HISTORY_BLOCK_COUNT, height + 1))
        wait_until(lambda: received == expected, DELIVERY_TIMEOUT_S)
        return len(expected) - len(received)

    threading.Thread(target=follow_blocks, daemon=True).start()
    missing_bytes = [count_missing_bytes(height) for height in chain.heights[HISTORY_BLOCK_COUNT:]]
    return Verdict(not any(missing_bytes), f"{DELIVERY_TIMEOUT_S} s after each POST, {missing_bytes=}")


if __name__ == "__main__":
    run_check(check_follower_behind_nginx)
