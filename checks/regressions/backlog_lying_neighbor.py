"""Followers deliver a backlog with its certificates, although one host tells each of them that it has no further one.

The host repeats each node's own tip, and does not announce `Syncing`. Control: there is no such host.
"""

from pathlib import Path
from time import sleep

from durability_support import IS_CONTROL, require_nodes
from harness import Chain, Node, Verdict, count_missing_certificates, require_condition, run_long_check, use_tmpfs
from mock_peer import MockPeer, start_task

NODE_COUNT = 100
SEED_COUNT = 3
OLD_BLOCK_COUNT = 10
BLOCK_COUNT = 1810
REQUEST_BLOCK_COUNT = 600
LIAR_IP = "127.250.0.1"
# Longer than the 15 s after its first connection in which a node seeks further witnesses.
STARTUP_TIME_S = 20


@use_tmpfs()
def check_backlog_lying_neighbor() -> Verdict:
    chain = Chain(block_interval_ms=5000, body_bytes=1024).generate_history(BLOCK_COUNT)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    output_paths = [Path(f"output-{index}.blocks") for index in range(NODE_COUNT)]
    for node, output_path in zip(nodes, output_paths, strict=True):
        node.seed_addresses = [seed.listen_address for seed in nodes[:SEED_COUNT]]
        node.start_process("--output", output_path)
    require_nodes(nodes, 30)
    nodes[-1].load_blocks(chain, range(OLD_BLOCK_COUNT))
    require_nodes(nodes, 60, delivered_height=OLD_BLOCK_COUNT - 1)
    sleep(STARTUP_TIME_S)

    for node in [] if IS_CONTROL else nodes:
        start_task(MockPeer(LIAR_IP).connect(node.listen_address)).result()
    for first_height in range(OLD_BLOCK_COUNT, BLOCK_COUNT, REQUEST_BLOCK_COUNT):
        heights = range(first_height, first_height + REQUEST_BLOCK_COUNT)
        nodes[-1].load_blocks(chain, heights)
        require_nodes(nodes, 60, delivered_height=heights[-1])
    require_condition(all(chain.compare_file(path).is_complete(BLOCK_COUNT) for path in output_paths), "short output")
    counts = [count_missing_certificates(chain, path.read_bytes()) for path in output_paths]
    return Verdict(
        not any(counts),
        f"{sum(map(bool, counts))} of {NODE_COUNT} outputs lack up to {max(counts)} of {BLOCK_COUNT} certificates",
    )


if __name__ == "__main__":
    run_long_check(check_backlog_lying_neighbor)
