"""A node with a slow clock is not ready 120 blocks behind while all its peers have correct clocks (P32).

A node, its three seeds, three further dialable peers and three undialable ones have the same slow clock and an old tip,
and are cut off from the ledger. The six stop, and the seeds restart with correct clocks. With CISTERN_CONTROL=1, the
undialable peers never start.
"""

import time

from durability_support import IS_CONTROL, require_nodes
from fault_support import build_clock_environment
from harness import Chain, Node, Verdict, run_check

BLOCK_INTERVAL_S = 10
LAG_BLOCK_COUNT = 120
SEED_COUNT, DIALABLE_COUNT, UNDIALABLE_COUNT = 3, 3, (0 if IS_CONTROL else 3)
SETTLE_S, OBSERVATION_S = 12, 15


def check_readiness() -> Verdict:
    chain = Chain(block_interval_ms=BLOCK_INTERVAL_S * 1000, body_bytes=2000).generate_history(200)
    environment = build_clock_environment(-LAG_BLOCK_COUNT * BLOCK_INTERVAL_S)
    old_heights = chain.heights[:-LAG_BLOCK_COUNT]
    seeds = [Node(chain.genesis_path) for _ in range(SEED_COUNT)]
    for seed in seeds:
        seed.start_process(environment=environment).require_status().load_blocks(chain, old_heights)
    seed_addresses = [seed.listen_address for seed in seeds]
    dialable_nodes = [Node(chain.genesis_path, seed_addresses) for _ in range(DIALABLE_COUNT)]
    for peer in dialable_nodes:
        peer.start_process(environment=environment)
    require_nodes(dialable_nodes, 30, delivered_height=old_heights[-1])
    time.sleep(3)
    node = Node(chain.genesis_path, seed_addresses)
    node.start_process(environment=environment).require_status(ready=True)
    node.require_status(outbound_peer_count=SEED_COUNT + DIALABLE_COUNT)
    departed_nodes = [Node(chain.genesis_path, [node.listen_address]) for _ in range(UNDIALABLE_COUNT)]
    for peer in departed_nodes:
        peer.start_process("--advertise", f"{peer.api_host}:9", environment=environment)
    require_nodes(departed_nodes, 30, delivered_height=old_heights[-1])
    for peer in departed_nodes + dialable_nodes:
        peer.stop_process()
    for seed in seeds:
        seed.stop_process()
        seed.start_process().require_status()
    node.require_status(connected_peer_count=SEED_COUNT)
    time.sleep(SETTLE_S)
    lags = []
    for _ in range(OBSERVATION_S):
        if (status := node.get_status()).get("ready"):
            lags.append(chain.heights[-1] - status["delivered_height"])
        time.sleep(1)
    status = node.format_status("not_ready_reason", "connected_peer_count", "outbound_peer_count")
    return Verdict(not lags, f"ready in {len(lags)} of {OBSERVATION_S} samples, lag={max(lags, default=0)}; {status}")


if __name__ == "__main__":
    run_check(check_readiness)
