"""A rebuild does not wait for two retired seeds of five, although the three live ones share a subnet.

The chain has blocks without a certificate. With CISTERN_CONTROL=1 each live seed has its own subnet.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, require_nodes
from harness import Chain, Node, Verdict, run_check, start_network, use_tmpfs
from liar_support import declare_sparse_chain

BLOCK_COUNT = 300
LIVE_SEED_COUNT = 3
OTHER_NODE_COUNT = 30
RETIRED_SEED_ADDRESSES = ["127.9.0.4:7410", "127.9.0.5:7410"]
# Less than the 25 s for which an output awaits a majority of its seeds.
MAX_DURATION_S = 20


@use_tmpfs()
def check_rebuild_duration() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1024).generate_history(BLOCK_COUNT)
    chain = declare_sparse_chain(chain)
    addresses = [f"127.9.{index if IS_CONTROL else 0}.{index + 1}:7410" for index in range(LIVE_SEED_COUNT)]
    nodes = [Node(chain.genesis_path, listen_address=address) for address in addresses]
    nodes += [Node(chain.genesis_path) for _ in range(OTHER_NODE_COUNT)]
    seed_addresses = start_network(nodes)
    for node in nodes:
        node.load_blocks(chain, chain.heights)
    require_nodes(nodes, 40, ready=True)

    newcomer, output_path = Node(chain.genesis_path, seed_addresses + RETIRED_SEED_ADDRESSES), Path("output.blocks")
    start_time = time.monotonic()
    result = newcomer.run_rebuild("--output", output_path, timeout_s=60)
    duration_s = time.monotonic() - start_time
    comparison = chain.compare_file(output_path)
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(BLOCK_COUNT) and duration_s < MAX_DURATION_S,
        f"rebuild: {result}, {comparison}, {duration_s=:.1f}",
    )


if __name__ == "__main__":
    run_check(check_rebuild_duration)
