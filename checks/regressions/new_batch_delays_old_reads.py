"""A batch of new blocks does not delay the read of an old block that has no certificate.

With CISTERN_CONTROL=1, the batch has 20 blocks, not 21.
"""

import time

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, get_unix_time_ms, run_check, start_network

OLD_BLOCK_COUNT = 10
BLOCK_COUNT = OLD_BLOCK_COUNT + (20 if IS_CONTROL else 21)
READ_HEIGHT = 5
MAX_READ_DURATION_S = 10


def check_old_read() -> Verdict:
    chain = Chain(body_bytes=1024)
    for height in range(BLOCK_COUNT):
        chain.append_block(get_unix_time_ms() - BLOCK_COUNT * 60_000, is_certified=height != READ_HEIGHT)
    nodes = [Node(chain.genesis_path) for _ in range(4)]
    start_network(nodes)
    nodes[0].load_blocks(chain, range(OLD_BLOCK_COUNT))
    time.sleep(30)
    nodes[0].load_blocks(chain, range(OLD_BLOCK_COUNT, BLOCK_COUNT))
    nodes[-1].require_status(held_height=BLOCK_COUNT - 1)
    start_time = time.monotonic()
    response = nodes[-1].send_request("GET", f"/v1/blocks/{READ_HEIGHT}", timeout_s=60)
    duration_s = time.monotonic() - start_time
    is_correct = response.status_code == 200 and duration_s < MAX_READ_DURATION_S
    return Verdict(is_correct, f"HTTP {response.status_code} after {duration_s:.1f} s")


if __name__ == "__main__":
    run_check(check_old_read)
