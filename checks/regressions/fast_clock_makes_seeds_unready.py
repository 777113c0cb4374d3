"""One node with a fast clock does not make the ten others unready (P120; docs/guarantees.md, Readiness).

Two seeds can be dialed, and eight nodes cannot, as behind home routers. All are ready. A further dialable node then
starts with a clock that is one hour fast. With CISTERN_CONTROL=1, its clock is correct.
"""

import time

from durability_support import IS_CONTROL, get_statuses, require_nodes, start_nodes
from fault_support import build_clock_environment
from harness import Chain, Node, Verdict, run_check

SEED_COUNT, UNDIALABLE_COUNT = 2, 8
CLOCK_OFFSET_S = 0 if IS_CONTROL else 3600
SETTLE_S, OBSERVATION_S = 15, 40


def check_readiness() -> Verdict:
    chain = Chain(body_bytes=2000).generate_history(20)
    nodes = [Node(chain.genesis_path) for _ in range(SEED_COUNT + UNDIALABLE_COUNT)]
    seed_addresses = [node.listen_address for node in nodes[:SEED_COUNT]]
    start_nodes(nodes[:SEED_COUNT], seed_addresses)
    nodes[0].load_blocks(chain, chain.heights)
    for node in nodes[SEED_COUNT:]:
        start_nodes([node], seed_addresses, "--advertise", f"{node.api_host}:9")
    require_nodes(nodes, 30, ready=True)
    fast_node = Node(chain.genesis_path, seed_addresses)
    fast_node.start_process(environment=build_clock_environment(CLOCK_OFFSET_S)).require_status()
    time.sleep(SETTLE_S)
    unready_counts = [0] * len(nodes)
    for _ in range(OBSERVATION_S):
        for index, status in enumerate(get_statuses(nodes)):
            unready_counts[index] += not status.get("ready")
        time.sleep(1)
    worst_node = nodes[unready_counts.index(max(unready_counts))]
    status = worst_node.format_status("not_ready_reason", "connected_peer_count", "outbound_peer_count")
    return Verdict(max(unready_counts) < OBSERVATION_S // 2, f"{unready_counts=} of {OBSERVATION_S} samples; {status}")


if __name__ == "__main__":
    run_check(check_readiness)
