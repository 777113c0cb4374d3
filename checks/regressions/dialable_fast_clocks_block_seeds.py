"""A third of a seed's subnets does not make it unready (P120), although its other peers are undialable.

Two seeds and 39 undialable nodes have correct clocks, and are ready. Then 20 dialable nodes start with clocks that are
one hour fast. With CISTERN_CONTROL=1, their clocks are correct.
"""

import time

from durability_support import IS_CONTROL, get_statuses, require_nodes, start_nodes
from fault_support import build_clock_environment
from harness import Chain, Node, Verdict, run_check, use_tmpfs

SEED_COUNT, UNDIALABLE_COUNT, FAST_COUNT = 2, 39, 20
CLOCK_OFFSET_S = 0 if IS_CONTROL else 3600
SETTLE_S, OBSERVATION_S = 10, 20


@use_tmpfs()
def check_readiness() -> Verdict:
    chain = Chain(body_bytes=2000).generate_history(20)
    seeds = [Node(chain.genesis_path) for _ in range(SEED_COUNT)]
    seed_addresses = [node.listen_address for node in seeds]
    start_nodes(seeds, seed_addresses)
    seeds[0].load_blocks(chain, chain.heights)
    undialable_nodes = [Node(chain.genesis_path) for _ in range(UNDIALABLE_COUNT)]
    start_nodes(undialable_nodes, seed_addresses, "--advertise", "127.99.0.1:9")
    require_nodes(seeds + undialable_nodes, 40, ready=True)
    fast_nodes = [Node(chain.genesis_path, seed_addresses) for _ in range(FAST_COUNT)]
    for node in fast_nodes:
        node.start_process(environment=build_clock_environment(CLOCK_OFFSET_S))
    require_nodes(fast_nodes, 40, delivered_height=chain.heights[-1])
    time.sleep(SETTLE_S)
    unready_counts = [0] * SEED_COUNT
    for _ in range(OBSERVATION_S):
        for index, status in enumerate(get_statuses(seeds)):
            unready_counts[index] += not status.get("ready")
        time.sleep(1)
    status = seeds[0].format_status("not_ready_reason", "connected_peer_count", "outbound_peer_count")
    return Verdict(max(unready_counts) < OBSERVATION_S // 2, f"{unready_counts=} of {OBSERVATION_S} samples; {status}")


if __name__ == "__main__":
    run_check(check_readiness)
