"""Promise: damaged data is fetched again, and until then its reads are refused as unavailable (docs/recovering.md).
Damage never looks like the end of the chain, and only a node that has been ready declares a block absent
(docs/http-api.md).

`feed` stores 300 blocks, and the node confirms them. One bit of `headers/tip` then decays. The HTTP API answers 503
for a confirmed block. CometBFT's RPC must not answer that the block is above the chain's height, nor return an older
block as the latest one. With CISTERN_CONTROL=1 no bit decays.
"""

import os

from connector_support import RPC_PORT, CometChain, MockSource, call_rpc, start_fed_node
from harness import Verdict, flip_bit, require_condition, run_check

BLOCK_COUNT, READ_HEIGHT = 300, 290


def check_rpc() -> Verdict:
    chain = CometChain(dict.fromkeys(range(4), 10), tip_index=BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block([b"key=value"])
    node = start_fed_node(MockSource(chain))
    require_condition(node.stop_process() == 0, "the node did not stop")
    if not os.environ.get("CISTERN_CONTROL"):
        tip_path = node.data_directory / "headers/tip"
        flip_bit(tip_path, tip_path.stat().st_size // 2)
    node.start_process("--cometbft-rpc", f"{node.api_host}:{RPC_PORT}").require_status()

    api_status_code = node.send_request("GET", f"/v1/blocks/{READ_HEIGHT}").status_code
    block_error = call_rpc(node, f"/block?height={READ_HEIGHT}").get("error", {}).get("data", "")
    latest_reply = call_rpc(node, "/header")
    latest_height = int(latest_reply["result"]["header"]["height"]) if "result" in latest_reply else None
    is_correct = "current blockchain height" not in block_error and latest_height in (None, BLOCK_COUNT)
    return Verdict(is_correct, f"{api_status_code=}, {block_error=}, {latest_height=}")


run_check(check_rpc)
