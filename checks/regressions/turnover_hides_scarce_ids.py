"""A network of 203 nodes with manifests keeps its distinct slice ids while its nodes are replaced in waves.

Random ids give 184. Concurrent joiners cannot see each other's draw, so a few ids may repeat.
"""

import random

from durability_support import log_progress, require_nodes, start_nodes
from harness import Chain, Node, Verdict, run_long_check, use_tmpfs
from turnover_support import get_slice_ids, sign_manifests

NODE_COUNT = 203
SEED_COUNT = 3
WAVE_NODE_COUNT = 40
WAVE_COUNT = 10
MIN_DISTINCT_COUNT = 193
EPOCH_BLOCK_COUNT = 200
BODY_BYTES = 65_536


@use_tmpfs()
def check_turnover_hides_scarce_ids() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_BLOCK_COUNT + 1)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    seed_addresses = [node.listen_address for node in nodes[:SEED_COUNT]]
    for node, slice_id in zip(nodes, random.sample(range(1024), NODE_COUNT), strict=True):
        node.seed_addresses = seed_addresses
        node.start_process("--slice-id", slice_id)
    require_nodes(nodes, 90)
    nodes[0].load_blocks(chain, chain.heights)
    require_nodes(nodes, 180, saved_height=EPOCH_BLOCK_COUNT - 1, unsaved_epoch_count=0)
    sign_manifests(chain, nodes[0])
    require_nodes(nodes, 60, manifest_epoch_count=1)

    distinct_counts = []
    for wave_index in range(WAVE_COUNT):
        first_index = SEED_COUNT + wave_index * WAVE_NODE_COUNT % (NODE_COUNT - SEED_COUNT)
        wave = [Node(chain.genesis_path) for _ in range(WAVE_NODE_COUNT)]
        start_nodes(wave, seed_addresses)
        require_nodes(wave, 120, slice_epoch_count=1, held_height=EPOCH_BLOCK_COUNT)
        for index, joiner in enumerate(wave, first_index):
            nodes[index].delete_data()
            nodes[index] = joiner
        distinct_counts.append(len(set(get_slice_ids(nodes))))
        log_progress(f"{distinct_counts=}")
    return Verdict(min(distinct_counts) >= MIN_DISTINCT_COUNT, f"{distinct_counts=} of {NODE_COUNT} nodes")


if __name__ == "__main__":
    run_long_check(check_turnover_hides_scarce_ids, 900)
