"""A restart does not make a node ready 120 blocks behind after most of its seeds have disputed its slow clock (P32).

A node and its three seeds have the same slow clock and an old tip. Two seeds restart with correct clocks, so the node
is no longer ready. It restarts while those two are paused. With CISTERN_CONTROL=1, the dispute first lasts 70 s.
"""

import time

from fault_support import IS_CONTROL, build_clock_environment, pause_nodes
from harness import Chain, Node, Verdict, run_check

BLOCK_INTERVAL_S = 10
LAG_BLOCK_COUNT = 120
DISPUTE_S = 70 if IS_CONTROL else 12
OBSERVATION_S = 15


def check_readiness() -> Verdict:
    chain = Chain(block_interval_ms=BLOCK_INTERVAL_S * 1000, body_bytes=2000).generate_history(200)
    environment = build_clock_environment(-LAG_BLOCK_COUNT * BLOCK_INTERVAL_S)
    seeds = [Node(chain.genesis_path) for _ in range(3)]
    for seed in seeds:
        seed.start_process(environment=environment).require_status()
        seed.load_blocks(chain, chain.heights[:-LAG_BLOCK_COUNT])
    node = Node(chain.genesis_path, [seed.listen_address for seed in seeds])
    node.start_process(environment=environment).require_status(ready=True, connected_peer_count=3)
    for seed in seeds[1:]:
        seed.stop_process()
        seed.start_process().require_status()
    node.require_status(ready=False, connected_peer_count=3)
    time.sleep(DISPUTE_S)
    node.stop_process()
    seeds[0].stop_process()
    pause_nodes(seeds[1:])
    seeds[0].start_process(environment=environment).require_status()
    node.start_process(environment=environment).require_status()
    lags = []
    for _ in range(OBSERVATION_S):
        if (status := node.get_status()).get("ready"):
            lags.append(chain.heights[-1] - status["delivered_height"])
        time.sleep(1)
    status = node.format_status("not_ready_reason", "connected_peer_count")
    return Verdict(not lags, f"ready in {len(lags)} of {OBSERVATION_S} samples, lag={max(lags, default=0)}; {status}")


if __name__ == "__main__":
    run_check(check_readiness)
