"""Followers wait for the certificates of a backlog that reaches them 20 blocks at a time and without those.

One node gets such parts, and so relays them like a liar that strips them. The certificates reach another node 2 s after
the last part. Only those of the first part may be missing from an output. With CISTERN_CONTROL=1, there is one part.
"""

from pathlib import Path
from time import sleep

from durability_support import IS_CONTROL, require_nodes
from fault_support import count_missing_in_file, load_sparse_blocks
from harness import Chain, Node, Verdict, omit_schedules, run_check, use_tmpfs

NODE_COUNT = 6
OLD_BLOCK_COUNT = 10
BLOCK_COUNT = 210
MAX_OMITTED_COUNT = 20
PART_LENGTH = BLOCK_COUNT - OLD_BLOCK_COUNT if IS_CONTROL else 20
# Longer than the 15 s after its first connection in which a node seeks further witnesses.
STARTUP_TIME_S = 20


@use_tmpfs()
def check_split_backlog() -> Verdict:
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

    for first_height in range(OLD_BLOCK_COUNT, BLOCK_COUNT, PART_LENGTH):
        heights = range(first_height, first_height + PART_LENGTH)
        load_sparse_blocks(relay, chain, heights)
        require_nodes(nodes, 10, held_height=heights[-1])
    sleep(2)
    holder.load_blocks(chain, chain.heights)
    require_nodes(nodes, 40, delivered_height=BLOCK_COUNT - 1)
    missing_counts = [count_missing_in_file(chain, path) for path in output_paths.values()]
    return Verdict(max(missing_counts) <= MAX_OMITTED_COUNT, f"{missing_counts=} of {BLOCK_COUNT} certificates")


if __name__ == "__main__":
    omit_schedules()
    run_check(check_split_backlog)
