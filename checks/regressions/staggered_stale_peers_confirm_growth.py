"""A node with a slow clock is not ready 120 blocks behind a partition, while its honest neighbors start one by one.

The three neighbors have the same slow clock, and stored tips that differ by one block. None receives a new block.
With CISTERN_CONTROL=1 they have the same tip.
"""

from fault_support import IS_CONTROL, build_clock_environment
from harness import Chain, Node, Verdict, run_check, run_tool, start_source_node, wait_until

BLOCK_INTERVAL_MS = 5000
LAG_BLOCK_COUNT = 120
UNREACHABLE_SEED_COUNT = 4
START_INTERVAL_S = 7


def check_staggered_neighbors() -> Verdict:
    chain = Chain(block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=2000).generate_history(200)
    environment = build_clock_environment(-LAG_BLOCK_COUNT * BLOCK_INTERVAL_MS // 1000)
    seeds = [start_source_node(chain) for _ in range(UNREACHABLE_SEED_COUNT)]
    rule = f"ip daddr {{ {', '.join(seed.api_host for seed in seeds)} }} tcp dport 7410 drop"
    run_tool("nft", f"table ip partition {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
    neighbors = [Node(chain.genesis_path).start_process(environment=environment) for _ in range(3)]
    for index, neighbor in enumerate(neighbors):
        heights = chain.heights[: (0 if IS_CONTROL else index) - LAG_BLOCK_COUNT]
        neighbor.require_status().load_blocks(chain, heights).stop_process()

    node = Node(chain.genesis_path, [seed.listen_address for seed in seeds])
    node.start_process(environment=environment).require_status()
    is_ready = False
    for neighbor in neighbors:
        neighbor.seed_addresses = [node.listen_address]
        neighbor.start_process(environment=environment).require_status()
        is_ready |= wait_until(lambda: node.has_status(ready=True), START_INTERVAL_S)
    status = node.format_status("ready", "delivered_height", "not_ready_reason")
    return Verdict(not is_ready, f"tip_height={chain.heights[-1]}; {status}")


if __name__ == "__main__":
    run_check(check_staggered_neighbors)
