"""Promise: any node answers CometBFT's `block` for all heights (docs/cometbft.md, RPC), and a call is refused only
beyond `--cometbft-rpc-limit`.

A reader has the newest block on its disk. Its only peer is paused, and nine clients request older blocks of 2 MB. A
call for the stored block must succeed meanwhile, as it does on the HTTP API. With CISTERN_CONTROL=1 those clients use
the HTTP API.
"""

import os
import random
import signal
import threading
import time

from connector_support import CometChain, MockSource, call_rpc, start_fed_node, start_rpc_node
from harness import Verdict, require_condition, run_check

BLOCK_COUNT, BLOCK_BYTES, CLIENT_COUNT = 12, 2_000_000, 9


def check_rpc() -> Verdict:
    chain = CometChain(dict.fromkeys(range(4), 10), tip_index=BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block([random.randbytes(BLOCK_BYTES)])
    seed = start_fed_node(MockSource(chain))
    reader = start_rpc_node(seed.genesis_path, "--role", "reader", seed_addresses=[seed.listen_address])
    reader.require_status(header_height=BLOCK_COUNT)
    require_condition("result" in call_rpc(reader, "/block"), "the reader did not return the newest block")

    def request_block(height: int) -> None:
        if os.environ.get("CISTERN_CONTROL"):
            reader.send_request("GET", f"/v1/blocks/{height}", timeout_s=100)
        else:
            call_rpc(reader, f"/block?height={height}", timeout_s=100)

    seed.process.send_signal(signal.SIGSTOP)
    for height in range(1, CLIENT_COUNT + 1):
        threading.Thread(target=request_block, args=(height,), daemon=True).start()
    time.sleep(1)
    api_status_code = reader.send_request("GET", f"/v1/blocks/{BLOCK_COUNT}", timeout_s=5).status_code
    require_condition(api_status_code == 200, f"the newest block is not stored: {api_status_code=}")
    start_time = time.monotonic()
    error = call_rpc(reader, "/block").get("error")
    delay_s = time.monotonic() - start_time
    return Verdict(error is None and delay_s < 5, f"{delay_s=:.1f}, {error=}")


run_check(check_rpc)
