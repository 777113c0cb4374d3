"""A restarted `node --output` omits no certificate that three of its five seeds have claimed before they went down.

A download limit keeps its output from reaching those blocks before that. With CISTERN_CONTROL=1, the holders stay up.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL, count_missing_in_file, load_sparse_blocks
from harness import Chain, Node, Verdict, omit_schedules, run_check, run_tool, start_source_node, wait_until

BLOCK_COUNT = 250


def check_restarted_follower() -> Verdict:
    chain = Chain(body_bytes=200).generate_history(BLOCK_COUNT)
    holders = [start_source_node(chain) for _ in range(3)]
    nodes = [Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(1)) for _ in range(2)]
    holder_hosts, node_hosts = (", ".join(node.api_host for node in group) for group in (holders, nodes))
    run_tool(
        "nft",
        "add table ip partition; add chain ip partition input { type filter hook input priority 0; }; "
        f"add rule ip partition input ip saddr {{ {holder_hosts} }} ip daddr {{ {node_hosts} }} drop",
    )
    output_path = Path("chain.blocks")
    follower = Node(chain.genesis_path, [node.listen_address for node in nodes])
    follower.start_process("--output", output_path).require_status(delivered_height=0).stop_process()
    for node in nodes:
        load_sparse_blocks(node, chain, chain.heights)

    follower.seed_addresses = [node.listen_address for node in (*holders, *nodes)]
    follower.start_process("--output", output_path, "--download-limit", "64kbit/s")
    follower.require_status(connected_peer_count=5)
    time.sleep(0.5)
    if not IS_CONTROL:
        for holder in holders:
            holder.kill_process()
        follower.require_status(held_height=BLOCK_COUNT - 1)
        wait_until(lambda: follower.has_status(delivered_height=BLOCK_COUNT - 1), 40)
        for holder in holders:
            holder.start_process()
    is_delivered = wait_until(lambda: follower.has_status(delivered_height=BLOCK_COUNT - 1), 90)
    missing_count = count_missing_in_file(chain, output_path)
    return Verdict(is_delivered and missing_count == 0, f"{is_delivered=}, {missing_count=} of {BLOCK_COUNT}")


if __name__ == "__main__":
    omit_schedules()
    run_check(check_restarted_follower)
