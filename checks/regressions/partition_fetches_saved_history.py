"""A partition beside one raw holder does not make a node store saved history raw.

130 nodes hold the slices of 30 epochs, which the observer has proven saved and pruned. The partition leaves it with one
peer that keeps every epoch raw. With CISTERN_CONTROL=1 it is cut off from that peer too.
"""

from pathlib import Path

from client_support import IS_CONTROL
from harness import (
    Chain,
    Node,
    Verdict,
    import_distinct_slices,
    require_condition,
    run_long_check,
    run_tool,
    start_network,
    use_tmpfs,
    wait_until,
)

HOLDER_COUNT = 130
MIN_SAVED_SLICES = 110
EPOCH_COUNT = 30
EPOCH_BLOCK_COUNT = 96
BODY_BYTES = 65_536
PARTITION_S = 100
RAW_HOLDER_OPTIONS = ("--min-saved-slices", 900)


def count_raw_epochs(node: Node) -> int:
    return sum(int(path.stem) < EPOCH_COUNT for path in node.data_directory.glob("*/*.log"))


def start_partition(node: Node, reachable_hosts: list[str]) -> None:
    """Drops the packets between `node` and every host outside `reachable_hosts`, except those of the API."""
    hosts = "{ " + ", ".join([node.api_host, *reachable_hosts]) + " }"
    rules = (
        f"tcp dport {node.api_port} accept; tcp sport {node.api_port} accept; "
        f"ip saddr {hosts} ip daddr {hosts} accept; ip saddr {node.api_host} drop; ip daddr {node.api_host} drop"
    )
    run_tool("nft", f"table ip partition {{ chain input {{ type filter hook input priority 0; {rules}; }}; }}")


@use_tmpfs()
def check_partitioned_disk_use() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.genesis_path.write_text(chain.genesis_path.read_text() + f"min_saved_slices = {MIN_SAVED_SLICES}\n")
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    holders = [Node(chain.genesis_path) for _ in range(HOLDER_COUNT)]
    import_distinct_slices(holders, chain.write_records(Path("archive"), chain.heights))
    seed_addresses = start_network(holders)
    observer, raw_holder = Node(chain.genesis_path), Node(chain.genesis_path)
    for slice_id, node in enumerate((observer, raw_holder), HOLDER_COUNT):
        node.start_process("--slice-id", slice_id).require_status().load_blocks(chain, chain.heights)
        node.require_status(60, slice_epoch_count=EPOCH_COUNT).stop_process()
        node.seed_addresses = [*seed_addresses, raw_holder.listen_address]
    observer.start_process().require_status(120, ready=True, saved_height=EPOCH_COUNT * EPOCH_BLOCK_COUNT - 1)
    require_condition(wait_until(lambda: not count_raw_epochs(observer), 60), "the observer keeps a saved epoch raw")
    raw_holder.start_process(*RAW_HOLDER_OPTIONS).require_status(ready=True)

    start_partition(observer, [] if IS_CONTROL else [raw_holder.api_host])
    wait_until(lambda: count_raw_epochs(observer) == EPOCH_COUNT, PARTITION_S)
    raw_epoch_count = count_raw_epochs(observer)
    status = observer.format_status("saved_height", "unsaved_epoch_count", "tail_alarm", "connected_peer_count")
    return Verdict(raw_epoch_count == 0, f"{raw_epoch_count=} of {EPOCH_COUNT} saved epochs; {status}")


if __name__ == "__main__":
    run_long_check(check_partitioned_disk_use, 500)
