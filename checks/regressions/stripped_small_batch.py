"""On a chain that certifies every block, followers wait for the certificates of 15 blocks that arrive without them.

One node gets those blocks, and so relays them like a liar that strips them. The certificates reach another node 2 s
later. With CISTERN_CONTROL=1, the first node gets the certificates too.
"""

from pathlib import Path
from time import sleep

from durability_support import IS_CONTROL, require_nodes
from fault_support import count_missing_in_file, load_sparse_blocks
from harness import Chain, Node, Verdict, omit_schedules, run_check, use_tmpfs

NODE_COUNT = 6
OLD_BLOCK_COUNT = 18
BLOCK_COUNT = 33
# Longer than the 15 s after its first connection in which a node seeks further witnesses.
STARTUP_TIME_S = 20


@use_tmpfs()
def check_stripped_small_batch() -> Verdict:
    chain = Chain(block_interval_ms=5000, body_bytes=1024).generate_history(BLOCK_COUNT)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    relay, holder, *followers = nodes
    output_paths = {node: Path(f"output-{index}.blocks") for index, node in enumerate(followers)}
    for node in nodes:
        node.seed_addresses = [seed.listen_address for seed in nodes[:3]]
        node.start_process(*(("--output", output_paths[node]) if node in followers else ()))
    require_nodes(nodes, 30)
    holder.load_blocks(chain, range(OLD_BLOCK_COUNT))
    require_nodes(nodes, 60, delivered_height=OLD_BLOCK_COUNT - 1)
    sleep(STARTUP_TIME_S)

    heights = range(OLD_BLOCK_COUNT, BLOCK_COUNT)
    (Node.load_blocks if IS_CONTROL else load_sparse_blocks)(relay, chain, heights)
    require_nodes(nodes, 10, held_height=heights[-1])
    sleep(2)
    holder.load_blocks(chain, heights)
    require_nodes(nodes, 40, delivered_height=heights[-1])
    missing_counts = [count_missing_in_file(chain, path) for path in output_paths.values()]
    return Verdict(not any(missing_counts), f"{missing_counts=} of {BLOCK_COUNT} certificates")


if __name__ == "__main__":
    omit_schedules()
    run_check(check_stripped_small_batch)
