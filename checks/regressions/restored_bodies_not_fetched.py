"""One POST of lost history restores its bodies on every node, also on those that once found the epochs saved.

130 nodes prove 12 epochs saved, and all but 6 leave. The ledger posts the history to one of those, which is retired
once the others keep it raw, or after `SPREAD_TIMEOUT_S`. No client reads a block before that.
With CISTERN_CONTROL=1 the others start with new data directories, and so have not marked any epoch as saved.
"""

import time
from pathlib import Path

from client_support import IS_CONTROL
from harness import (
    Chain,
    Node,
    Verdict,
    import_distinct_slices,
    require_condition,
    run_long_check,
    start_network,
    use_tmpfs,
    wait_until,
)

NODE_COUNT = 130
MIN_SAVED_SLICES = 110
SURVIVOR_COUNT = 6
EPOCH_COUNT = 12
EPOCH_BLOCK_COUNT = 96
BODY_BYTES = 65_536
SPREAD_TIMEOUT_S = 70


def count_raw_epochs(node: Node) -> int:
    """Counts the sealed epochs whose raw log has at least the size of their bodies."""
    paths = [path for path in node.data_directory.glob("*/*.log") if int(path.stem) < EPOCH_COUNT]
    return sum(path.stat().st_size >= EPOCH_BLOCK_COUNT * BODY_BYTES for path in paths)


@use_tmpfs()
def check_restored_bodies() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.genesis_path.write_text(chain.genesis_path.read_text() + f"min_saved_slices = {MIN_SAVED_SLICES}\n")
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    leavers = [Node(chain.genesis_path) for _ in range(NODE_COUNT - SURVIVOR_COUNT)]
    import_distinct_slices(leavers, chain.write_records(Path("archive"), chain.heights))
    seed_addresses = start_network(leavers)
    source, *survivors = (Node(chain.genesis_path) for _ in range(SURVIVOR_COUNT))
    for slice_id, node in enumerate((source, *survivors), len(leavers)):
        node.start_process("--slice-id", slice_id).require_status().load_blocks(chain, chain.heights)
        node.require_status(slice_epoch_count=EPOCH_COUNT).stop_process()
        node.seed_addresses = seed_addresses
        node.start_process()
    for node in (source, *survivors):
        node.require_status(120, ready=True, saved_height=EPOCH_COUNT * EPOCH_BLOCK_COUNT - 1)
    is_pruned = wait_until(lambda: not any(map(count_raw_epochs, (source, *survivors))), 30)
    require_condition(is_pruned, "a survivor keeps a saved epoch raw")
    for node in leavers:
        node.kill_process()

    source.load_blocks(chain, chain.heights)
    start_time = time.monotonic()
    for node in survivors if IS_CONTROL else ():
        node.delete_data()
        node.seed_addresses = [source.listen_address]
        node.start_process()
    wait_until(lambda: all(count_raw_epochs(node) == EPOCH_COUNT for node in survivors), SPREAD_TIMEOUT_S)
    elapsed_s, raw_epoch_counts = time.monotonic() - start_time, list(map(count_raw_epochs, survivors))
    source.stop_process()

    comparison = survivors[-1].read_blocks(chain, chain.heights)
    return Verdict(
        comparison.is_complete(len(chain.blocks)) and min(raw_epoch_counts) == EPOCH_COUNT,
        f"{raw_epoch_counts=} after {elapsed_s:.0f} s; after the source stopped, a stream had {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_restored_bodies, 400)
