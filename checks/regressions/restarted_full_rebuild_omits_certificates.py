"""A restarted `node --full-rebuild` writes no record without the certificate that most of its seeds hold.

It has 10 of 600 blocks, and the three of five seeds that hold the certificates are down for 40 s. With
CISTERN_CONTROL=1, it starts with an empty directory.
"""

import time
from pathlib import Path

from fault_support import BLOCK_COUNT, IS_CONTROL, count_missing_in_file, start_sparse_nodes
from harness import Chain, Node, Verdict, omit_schedules, run_check

STORED_BLOCK_COUNT = 10
OUTAGE_DURATION_S = 40


def check_restarted_full_rebuild() -> Verdict:
    chain, output_path = Chain(body_bytes=1024).generate_history(BLOCK_COUNT), Path("output")
    holders = [Node(chain.genesis_path).start_process().require_status() for _ in range(3)]
    node = Node(chain.genesis_path, [holder.listen_address for holder in holders])
    arguments = ("--full-rebuild", "--output", output_path)
    if not IS_CONTROL:
        holders[0].load_blocks(chain, range(STORED_BLOCK_COUNT))
        node.start_process(*arguments).require_status(delivered_height=STORED_BLOCK_COUNT - 1).stop_process()
    for holder in holders:
        holder.load_blocks(chain, chain.heights).stop_process()
    node.seed_addresses += [seed.listen_address for seed in start_sparse_nodes(chain, 2)]
    node.start_process(*arguments).require_status(header_height=BLOCK_COUNT - 1)
    time.sleep(OUTAGE_DURATION_S)
    for holder in holders:
        holder.seed_addresses = [node.listen_address]
        holder.start_process()
    node.require_status(70, delivered_height=BLOCK_COUNT - 1)
    missing_count = count_missing_in_file(chain, output_path)
    return Verdict(missing_count == 0, f"{missing_count=}, {node.format_status('ready', 'history_verified')}")


if __name__ == "__main__":
    omit_schedules()
    run_check(check_restarted_full_rebuild)
