"""An epoch with 205 distinct honest slices is pruned, also if 10 further nodes repeat one slice id.

Control: those 10 nodes are absent.
"""

from pathlib import Path

from fault_support import IS_CONTROL, measure_directory_bytes
from harness import Chain, Node, Verdict, import_distinct_slices, run_long_check, start_network, use_tmpfs, wait_until

HOLDER_COUNT = 205
DUPLICATE_COUNT = 10
PRUNE_TIMEOUT_S = 90


@use_tmpfs()
def check_duplicate_ids_block_prune() -> Verdict:
    chain = Chain(epoch_bytes=6 << 20).generate_history(97)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    holders = [Node(chain.genesis_path) for _ in range(HOLDER_COUNT)]
    import_distinct_slices(holders, archive_path)
    duplicate_count = 0 if IS_CONTROL else DUPLICATE_COUNT
    duplicates = [Node(chain.genesis_path).import_archive(archive_path, 7) for _ in range(duplicate_count)]
    node = Node(chain.genesis_path).start_process("--slice-id", 1000).require_status().load_blocks(chain, chain.heights)
    node.require_status(unsaved_epoch_count=1, slice_epoch_count=1).stop_process()
    node.seed_addresses = start_network(duplicates + holders)
    wait_until(lambda: holders[0].get_status().get("known_address_count", 0) >= HOLDER_COUNT + duplicate_count - 1, 30)

    node.start_process().require_status()
    is_pruned = wait_until(lambda: node.has_status(unsaved_epoch_count=0), PRUNE_TIMEOUT_S)
    raw_holder_count = sum(holder.has_status(unsaved_epoch_count=1) for holder in holders)
    return Verdict(
        is_pruned,
        f"{is_pruned=}, directory_bytes={measure_directory_bytes(node.data_directory)}, "
        f"{node.format_status('sealed_bytes', 'saved_height', 'known_address_count', 'tail_alarm')}, "
        f"{raw_holder_count=}",
    )


if __name__ == "__main__":
    run_long_check(check_duplicate_ids_block_prune)
