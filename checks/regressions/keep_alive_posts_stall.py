"""A ledger that posts its blocks on one connection must not wait for TCP retransmissions on loopback.

The node has `--memory-limit 64MiB`. In the control each POST has its own connection.
"""

import http.client
import time
from pathlib import Path

from harness import Chain, Node, Verdict, require_condition, run_check, use_tmpfs
from network_support import IS_CONTROL

BLOCK_COUNT = 60
MAX_DROP_COUNT = 3


def read_drop_count() -> int:
    """Returns the segments that full receive buffers have dropped in this network namespace."""
    names, values = (line.split() for line in Path("/proc/net/netstat").read_text().splitlines()[:2])
    return int(values[names.index("TCPRcvQDrop")])


def check_drop_count() -> Verdict:
    with use_tmpfs():
        chain = Chain(body_bytes=500_000).generate_history(BLOCK_COUNT)
        node = Node(chain.genesis_path).start_process("--memory-limit", "64MiB").require_status()
        connection = http.client.HTTPConnection(node.api_host, node.api_port, timeout=30)
        initial_count, start_time = read_drop_count(), time.monotonic()
        for height in chain.heights:
            connection.request("POST", "/v1/blocks", chain.encode_records([height]))
            response = connection.getresponse()
            response.read()
            require_condition(response.status == 200, f"the POST of {height=} got {response.status}")
            if IS_CONTROL:
                connection.close()
        drop_count = read_drop_count() - initial_count
    return Verdict(drop_count <= MAX_DROP_COUNT, f"{drop_count=}, elapsed_s={time.monotonic() - start_time:.1f}")


if __name__ == "__main__":
    run_check(check_drop_count)
