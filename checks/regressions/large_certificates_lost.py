"""Blocks that got a 200 must survive a restart with every validator count that the genesis file allows.

Trigger: 4,200 validators all sign each of 250 blocks, so the certificates since the last checkpoint exceed 64 MiB.
Control: 230 such blocks, whose certificates stay below 64 MiB.
"""

import multiprocessing

from client_support import IS_CONTROL, VariableChain
from harness import Node, Verdict, require_condition, run_long_check

VALIDATOR_COUNT = 4200
BLOCK_COUNT = 230 if IS_CONTROL else 250
BODY_BYTES = 16_000

chain: VariableChain


def sign_block(height: int) -> bytes:
    return chain.sign_block(chain.blocks[height], range(VALIDATOR_COUNT))


def check_restart() -> Verdict:
    global chain
    chain = VariableChain(block_interval_ms=60_000, validator_count=VALIDATOR_COUNT)
    start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block(BODY_BYTES, start_time_ms, is_certified=False)
    with multiprocessing.get_context("fork").Pool(4) as pool:
        for block, certificate in zip(chain.blocks, pool.map(sign_block, chain.heights), strict=True):
            block.certificate = certificate
    node = Node(chain.genesis_path).start_process().require_status()
    chain.post_records(node, chain.heights, max_request_bytes=8 << 20)
    require_condition(node.stop_process(30) == 0, "the node did not exit with code 0")
    node.start_process().require_status(60)
    response = node.send_request("GET", "/v1/blocks?from=0", timeout_s=60)
    stream = chain.parse_stream(response.body if response.status_code == 200 else b"")
    status = node.format_status("header_height", "local_error")
    is_complete = response.status_code == 200 and response.body == chain.encode_records(chain.heights)
    return Verdict(is_complete, f"{BLOCK_COUNT} blocks got a 200; HTTP {response.status_code}, {stream}, {status}")


run_long_check(check_restart, 400)
