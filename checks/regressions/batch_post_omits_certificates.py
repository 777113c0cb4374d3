"""A POST of several hundred new blocks must not make followers write them without their certificates.

100 honest nodes run with no fault, and 30 have `--output`. Trigger: a ledger that catches up posts 600 blocks at a
time to each of two nodes. Control: it posts the same blocks, 10 at a time.
"""

import time
from pathlib import Path

from client_support import IS_CONTROL, VariableChain
from durability_support import require_nodes
from harness import Node, Verdict, require_condition, run_long_check, use_tmpfs

NODE_COUNT = 100
FIRST_BLOCK_COUNT = 10
BLOCK_COUNT = FIRST_BLOCK_COUNT + 1800
BATCH_BLOCK_COUNT = 10 if IS_CONTROL else 600
BODY_BYTES = 2000
# Longer than the 15 s in which a node that has just started waits for further witnesses.
SETTLE_TIME_S = 20


def check_certificates() -> Verdict:
    chain = VariableChain(max_block_bytes=BODY_BYTES)
    start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block(BODY_BYTES, start_time_ms)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    output_paths = {node: Path(f"{node.data_directory}.blocks") for node in nodes[3:33]}
    for node in nodes:
        node.seed_addresses = [seed.listen_address for seed in nodes[:3]]
        node.start_process(*(["--output", output_paths[node]] if node in output_paths else []))
    require_nodes(nodes, 60)
    chain.post_records(nodes[-1], range(FIRST_BLOCK_COUNT))
    time.sleep(SETTLE_TIME_S)
    for height in range(FIRST_BLOCK_COUNT, BLOCK_COUNT, BATCH_BLOCK_COUNT):
        heights = range(height, height + BATCH_BLOCK_COUNT)
        for node in nodes[-2:]:
            chain.post_records(node, heights)
        for node in output_paths:
            node.require_status(90, delivered_height=heights[-1])

    missing_counts = []
    for path in output_paths.values():
        stream = chain.parse_stream(path.read_bytes())
        require_condition(stream.record_count == BLOCK_COUNT, f"{path}: {stream}")
        pairs = zip(stream.certificates, chain.blocks, strict=True)
        missing_counts.append(sum(certificate != block.certificate for certificate, block in pairs))
    return Verdict(not any(missing_counts), f"certificates missing of {BLOCK_COUNT}, by output: {missing_counts}")


def check_on_tmpfs() -> Verdict:
    with use_tmpfs():
        return check_certificates()


run_long_check(check_on_tmpfs)
