"""Concurrent reads of blocks with coded certificates succeed on a node with a round trip of 500 ms to its peers.

All holders are up and honest. Each read is in another interval, and no two intervals are adjacent. With
CISTERN_CONTROL=1 the same reads run four at a time. Requires root and `cc`.
"""

import collections
import time

from delay_link_support import REMOTE_IP_ADDRESS, create_remote_host
from durability_support import (
    CHECKPOINT_INTERVAL,
    IS_CONTROL,
    ValidatorChain,
    log_progress,
    map_parallel,
    start_nodes,
    summarize_statuses,
    wait_for_nodes,
    write_archive,
)
from harness import Node, Verdict, import_distinct_slices, require_condition, run_long_check, use_tmpfs
from network_support import HostNode

NODE_COUNT = 132
NODE_ARGUMENTS = ("--min-saved-slices", 120, "--max-holders-per-subnet", 32)
ROUND_TRIP_MS = 500
EPOCH_BLOCK_COUNT = 32_768
BODY_BYTES = 256
BLOCK_COUNT = 2 * EPOCH_BLOCK_COUNT + 10
READ_HEIGHTS = range(5, 2 * EPOCH_BLOCK_COUNT, 2 * CHECKPOINT_INTERVAL)
INTERVAL_CERTIFICATE_COUNT = 60
CERTIFIED_HEIGHTS = {height + offset for height in READ_HEIGHTS for offset in range(INTERVAL_CERTIFICATE_COUNT)}
MAX_UNPRUNED_BYTES = 256 << 10


def start_pruned_network(chain: ValidatorChain) -> Node:
    """Returns the distant node, once all nodes have replaced most certificates by shards."""
    remote_host = create_remote_host(ROUND_TRIP_MS)
    nodes = [Node(chain.genesis_path, listen_address=f"10.50.{index + 1}.1:7410") for index in range(NODE_COUNT)]
    nodes.append(HostNode(remote_host, chain.genesis_path, listen_address=f"{REMOTE_IP_ADDRESS}:7410"))
    chain.scheduled_heights = {*CERTIFIED_HEIGHTS, chain.heights[-1]}
    import_distinct_slices(nodes, write_archive(chain.encode_sparse_records(chain.heights, CERTIFIED_HEIGHTS)))
    start_nodes(nodes, [node.listen_address for node in nodes[:3]], *NODE_ARGUMENTS)
    has_pruned = wait_for_nodes(nodes, lambda status: status["unsaved_certificate_bytes"] <= MAX_UNPRUNED_BYTES, 400)
    require_condition(has_pruned, f"{summarize_statuses(nodes, 'unsaved_certificate_bytes')}")
    log_progress(summarize_statuses(nodes, "raw_certificate_count", "coded_certificate_count"))
    return nodes[-1].require_status(ready=True)


def check_reads(chain: ValidatorChain, node: Node, thread_count: int) -> Verdict:
    def read_block(height: int) -> str:
        response = node.send_request("GET", f"/v1/blocks/{height}", timeout_s=120)
        if response.status_code == 200 and response.body == chain.encode_records([height]):
            return "correct"
        return response.error or f"HTTP {response.status_code}"

    start_time = time.monotonic()
    result_counts = collections.Counter(map_parallel(read_block, READ_HEIGHTS, thread_count))
    return Verdict(
        result_counts["correct"] == len(READ_HEIGHTS),
        f"{len(READ_HEIGHTS)} reads, {thread_count} at a time, took {time.monotonic() - start_time:.0f} s: "
        f"{dict(result_counts)}; {node.format_status('connected_peer_count', 'local_error')}",
    )


def generate_chain() -> ValidatorChain:
    epoch_bytes = EPOCH_BLOCK_COUNT * BODY_BYTES
    chain = ValidatorChain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=epoch_bytes)
    return chain.generate_history(BLOCK_COUNT)


@use_tmpfs()
def check_queued_surveys_refuse_reads() -> Verdict:
    chain = generate_chain()
    return check_reads(chain, start_pruned_network(chain), 4 if IS_CONTROL else len(READ_HEIGHTS))


if __name__ == "__main__":
    run_long_check(check_queued_surveys_refuse_reads, 800)
