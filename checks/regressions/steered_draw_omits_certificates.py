"""An output has the certificates that two thirds of the nodes and two of its three seeds hold.

Those two seeds are paused for 10 s. The third knows only nodes that have the blocks without their certificates.
With CISTERN_CONTROL=1 those are 10 instead of 20, which is too few for a conclusive draw.
"""

import signal
import threading
from pathlib import Path

from durability_support import IS_CONTROL, require_nodes
from harness import (
    Chain,
    Node,
    Verdict,
    count_missing_certificates,
    omit_schedules,
    run_check,
    start_network,
    use_tmpfs,
)
from liar_support import remove_optional_certificates

HOLDER_COUNT = 42
DENIER_COUNT = 10 if IS_CONTROL else 20
BLOCK_COUNT = 300
PAUSE_S = 10


def start_loaded_network(chain: Chain, node_count: int) -> list[Node]:
    nodes = [Node(chain.genesis_path) for _ in range(node_count)]
    start_network(nodes)
    for node in nodes:
        node.load_blocks(chain, chain.heights)
    require_nodes(nodes, 40, ready=True, history_verification="bodies")
    return nodes


@use_tmpfs()
def check_near_deniers_omit_certificates() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1024).generate_history(BLOCK_COUNT)
    holders = start_loaded_network(chain, HOLDER_COUNT)
    deniers = start_loaded_network(remove_optional_certificates(chain), DENIER_COUNT)
    seed_addresses = [deniers[0].listen_address]
    for holder in holders[:2]:
        seed_addresses.append(holder.listen_address)
        holder.process.send_signal(signal.SIGSTOP)
        threading.Timer(PAUSE_S, holder.process.send_signal, [signal.SIGCONT]).start()

    newcomer, output_path = Node(chain.genesis_path, seed_addresses), Path("output.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=60)
    comparison = chain.compare_file(output_path)
    missing_count = count_missing_certificates(chain, output_path.read_bytes())
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(BLOCK_COUNT) and missing_count == 0,
        f"rebuild: {result}, {comparison}, {missing_count} certificates are missing",
    )


if __name__ == "__main__":
    omit_schedules()
    run_check(check_near_deniers_omit_certificates)
