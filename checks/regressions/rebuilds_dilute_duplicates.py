"""`rebuild` commands that hold no slice do not make an epoch with too many holders of one id count as saved.

The worst 40% loss leaves under 40% of `min_saved_slices`, where the rule requires 60%. Control: no command runs.
"""

from pathlib import Path

from durability_support import IS_CONTROL, log_progress, map_parallel, require_nodes, start_nodes
from harness import Chain, Node, Verdict, require_condition, run_long_check, use_tmpfs, wait_until

MIN_SAVED_SLICES = 10
DISTINCT_COUNT = MIN_SAVED_SLICES * 16 // 10
DUPLICATE_COUNT = MIN_SAVED_SLICES * 17 // 10
REBUILD_COUNT = 0 if IS_CONTROL else MIN_SAVED_SLICES * 4
PRUNE_TIMEOUT_S = 45


@use_tmpfs()
def check_rebuilds_dilute_duplicates() -> Verdict:
    chain = Chain(block_interval_ms=600_000, epoch_bytes=5 << 20).generate_history(82)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights[:-1])
    slice_ids = [0] * DUPLICATE_COUNT + list(range(DISTINCT_COUNT))
    holders = [Node(chain.genesis_path) for _ in slice_ids]
    map_parallel(lambda pair: pair[0].import_archive(archive_path, pair[1]), zip(holders, slice_ids, strict=True), 4)
    seed_addresses = [holder.listen_address for holder in holders[:3]]
    arguments = ("--min-saved-slices", MIN_SAVED_SLICES)
    start_nodes(holders, seed_addresses, *arguments)
    node = Node(chain.genesis_path, seed_addresses).start_process("--slice-id", 1000, *arguments)
    wait_until(lambda: node.get_status().get("known_address_count", 0) >= len(holders), 20)
    node.load_blocks(chain, chain.heights[:-1]).require_status(slice_epoch_count=1)
    require_condition(not wait_until(lambda: node.has_status(unsaved_epoch_count=0), 15), "pruned before any command")
    log_progress(node.format_status("unsaved_epoch_count", "saved_height", "connected_peer_count"))

    # The commands wait for the next block, and fetch no sealed epoch.
    height = chain.heights[-1]
    clients = [Node(chain.genesis_path, seed_addresses) for _ in range(REBUILD_COUNT)]
    for client in clients:
        client.start_process("--output", "-", "--from-height", height, "--until-height", height, subcommand="rebuild")
    require_nodes(clients, 30)
    is_pruned = wait_until(lambda: node.has_status(unsaved_epoch_count=0), PRUNE_TIMEOUT_S)
    slice_count = sum(client.get_status().get("slice_epoch_count", 0) for client in clients)
    log_progress(f"while the commands run: {is_pruned=}, their {slice_count=}")
    node.load_blocks(chain, chain.heights[-1:])
    is_pruned = wait_until(lambda: node.has_status(unsaved_epoch_count=0), 20)
    surviving_count = DISTINCT_COUNT - len(holders) * 2 // 5
    return Verdict(
        not is_pruned,
        f"{is_pruned=} beside {REBUILD_COUNT} commands; the worst 40% loss leaves {surviving_count} slices, of "
        f"{MIN_SAVED_SLICES * 3 // 5} required; {node.format_status('saved_height', 'known_address_count')}",
    )


if __name__ == "__main__":
    run_long_check(check_rebuilds_dilute_duplicates)
