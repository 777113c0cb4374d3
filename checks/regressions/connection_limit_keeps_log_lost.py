"""A node with a connection limit rebuilds a lost log from the 120 holders that remain after a 40% loss (P9, P19).

A node with `--max-connections 64` has two epochs raw and no proof, and loses one log. The holders have only slices, as
after a prune. With CISTERN_CONTROL=1 it has no limit.
"""

from pathlib import Path

from durability_support import IS_CONTROL, start_nodes
from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    run_long_check,
    use_tmpfs,
    wait_until,
)

BODY_BYTES, EPOCH_BLOCK_COUNT, EPOCH_COUNT = 256 << 10, 24, 2
HOLDER_COUNT = 120
REPAIR_TIMEOUT_S = 120


@use_tmpfs()
def check_repair() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    disable_raw_imports()
    holders = [Node(chain.genesis_path) for _ in range(HOLDER_COUNT)]
    import_distinct_slices(holders, chain.write_records(Path("archive.blocks"), chain.heights))
    node = Node(chain.genesis_path).start_process("--slice-id", HOLDER_COUNT).require_status()
    node.load_blocks(chain, chain.heights).require_status(slice_epoch_count=EPOCH_COUNT).stop_process()
    (node.data_directory / "raw" / f"{0:010}.log").unlink()
    seed_addresses = [holder.listen_address for holder in holders[:3]]
    start_nodes(holders, seed_addresses)
    start_nodes([node], seed_addresses, *([] if IS_CONTROL else ["--max-connections", 64]))

    is_repaired = wait_until(lambda: node.has_status(local_error=None), REPAIR_TIMEOUT_S)
    status = node.format_status("local_error", "connected_peer_count", "coverage_verdict", "unsaved_epoch_count")
    comparison = node.read_blocks(chain, range(EPOCH_BLOCK_COUNT))
    return Verdict(is_repaired, f"{status}; a read of that epoch on that node: {comparison}")


if __name__ == "__main__":
    run_long_check(check_repair, 300)
