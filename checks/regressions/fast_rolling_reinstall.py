"""Unsaved history survives reinstalls of all nodes, each of which starts the moment that the previous node is ready.

Each network is reinstalled once without manifests, and once with them. With CISTERN_CONTROL=1 no node is reinstalled.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, require_nodes, start_nodes
from harness import Chain, Node, Verdict, require_condition, run_long_check, use_tmpfs
from liar_support import sign_manifests

NODE_COUNTS = (2, 3, 6)
EPOCH_COUNT = 18
EPOCH_BLOCK_COUNT = 256
BODY_BYTES = 65_536
JOIN_TIMEOUT_S = 60


def reinstall_node(node: Node, slice_id: int) -> int:
    """Returns the number of raw epochs in the first status of `node` that is ready."""
    node.delete_data()
    node.start_process("--slice-id", slice_id)
    deadline = time.monotonic() + JOIN_TIMEOUT_S
    while not (status := node.get_status()).get("ready"):
        require_condition(time.monotonic() < deadline, f"not ready: {status.get('not_ready_reason')}")
        time.sleep(0.002)
    return int(status["unsaved_epoch_count"])


@use_tmpfs()
def check_fast_rolling_reinstall() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    for node_count in NODE_COUNTS:
        nodes = [Node(chain.genesis_path) for _ in range(node_count)]
        for slice_id, node in enumerate(nodes):
            start_nodes([node], [seed.listen_address for seed in nodes], "--slice-id", slice_id)
        nodes[0].load_blocks(chain, chain.heights)
        require_nodes(nodes, 120, ready=True, slice_epoch_count=EPOCH_COUNT, unsaved_epoch_count=EPOCH_COUNT)
        # The certificates of a large POST reach the other nodes up to 2 s after its bodies.
        require_nodes(nodes, 30, history_verified=True)
        for has_manifests in (False, True):
            if has_manifests:
                sign_manifests(chain, archive_path, nodes[0])
                require_nodes(nodes, 60, manifest_epoch_count=EPOCH_COUNT)
            for slice_id, node in enumerate([] if IS_CONTROL else nodes):
                if (raw_count := reinstall_node(node, slice_id)) < EPOCH_COUNT:
                    return Verdict(False, f"{node_count=}, {has_manifests=}: {slice_id=} is ready, {raw_count=}")
        comparison = nodes[0].read_blocks(chain, chain.heights)
        if not comparison.is_complete(len(chain.blocks)):
            return Verdict(False, f"{node_count=}: {comparison}")
        for node in nodes:
            node.delete_data()
    return Verdict(True, f"each node of networks of {NODE_COUNTS} had {EPOCH_COUNT} raw epochs when it was first ready")


if __name__ == "__main__":
    run_long_check(check_fast_rolling_reinstall, 600)
