"""Reads that wait for peers to deny a certificate do not delay the read of a certified block on disk.

The node restarts while its only seed is down, so each read of an uncertified block ends with a 503 after 35 s. The
clients are fewer than the documented 32 reads of stored blocks. With CISTERN_CONTROL=1 they read certified blocks.
"""

import threading
import time

from client_support import IS_CONTROL, VariableChain
from harness import Node, Verdict, run_check

BODY_BYTES = 2_000_000
BLOCK_COUNT = 31
CLIENT_COUNT = 12
READ_TIMEOUT_S = 80
MAX_DURATION_S = 10


def check_stored_read() -> Verdict:
    chain = VariableChain(block_interval_ms=60_000)
    start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
    for height in range(BLOCK_COUNT):
        chain.append_block(BODY_BYTES, start_time_ms, is_certified=height % 2 == 0)
    seed = Node(chain.genesis_path).start_process().require_status()
    chain.post_records(seed, chain.heights)
    node = Node(chain.genesis_path, [seed.listen_address]).start_process()
    node.require_status(held_height=BLOCK_COUNT - 1, history_verified=True).stop_process()
    seed.stop_process()
    node.start_process("--memory-limit", "256MiB").require_status()

    for index in range(CLIENT_COUNT):
        arguments = ("GET", f"/v1/blocks/{2 * index + (not IS_CONTROL)}", None, READ_TIMEOUT_S + 10)
        threading.Thread(target=node.send_request, args=arguments, daemon=True).start()
    time.sleep(1)
    start_time = time.monotonic()
    response = node.send_request("GET", "/v1/blocks/0", timeout_s=READ_TIMEOUT_S)
    duration_s = time.monotonic() - start_time
    return Verdict(
        response.body == chain.encode_records([0]) and duration_s <= MAX_DURATION_S,
        f"the read of height 0 had status {response.status_code} and error {response.error} after {duration_s:.1f} s",
    )


if __name__ == "__main__":
    run_check(check_stored_read)
