"""A node with a slow clock is not ready 120 blocks behind while two thirds of its peers have correct clocks (P32).

All nodes are cut off from the ledger. A seed with a slow clock has 33 undialable peers with correct clocks, and is not
ready. Then 16 dialable nodes with the same slow clock connect to it. With CISTERN_CONTROL=1, those are undialable too.
"""

import time

from durability_support import IS_CONTROL, require_nodes
from fault_support import build_clock_environment
from harness import Chain, Node, Verdict, run_check, use_tmpfs

BLOCK_INTERVAL_S = 10
LAG_BLOCK_COUNT = 120
CORRECT_COUNT, SLOW_COUNT = 33, 16
SETTLE_S, OBSERVATION_S = 10, 20


@use_tmpfs()
def check_readiness() -> Verdict:
    chain = Chain(block_interval_ms=BLOCK_INTERVAL_S * 1000, body_bytes=2000).generate_history(200)
    environment = build_clock_environment(-LAG_BLOCK_COUNT * BLOCK_INTERVAL_S)
    old_heights = chain.heights[:-LAG_BLOCK_COUNT]
    slow_seed = Node(chain.genesis_path).start_process(environment=environment).require_status()
    slow_seed.load_blocks(chain, old_heights)
    correct_nodes = [Node(chain.genesis_path, [slow_seed.listen_address]) for _ in range(CORRECT_COUNT)]
    for node in correct_nodes:
        node.start_process("--advertise", f"{node.api_host}:9")
    require_nodes(correct_nodes, 40, delivered_height=old_heights[-1])
    slow_seed.require_status(ready=False)
    slow_nodes = [Node(chain.genesis_path, [slow_seed.listen_address]) for _ in range(SLOW_COUNT)]
    for node in slow_nodes:
        node.start_process(*(("--advertise", f"{node.api_host}:9") if IS_CONTROL else ()), environment=environment)
    require_nodes(slow_nodes, 40, delivered_height=old_heights[-1])
    time.sleep(SETTLE_S)
    lags = []
    for _ in range(OBSERVATION_S):
        if (status := slow_seed.get_status()).get("ready"):
            lags.append(chain.heights[-1] - status["delivered_height"])
        time.sleep(1)
    status = slow_seed.format_status("not_ready_reason", "connected_peer_count", "outbound_peer_count")
    return Verdict(not lags, f"ready in {len(lags)} of {OBSERVATION_S} samples, lag={max(lags, default=0)}; {status}")


if __name__ == "__main__":
    run_check(check_readiness)
