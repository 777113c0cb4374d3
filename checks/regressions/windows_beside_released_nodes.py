"""Nodes keep a raw window within the storage cap beside as many nodes of 6f1e2f3, and a returning node fetches from it.

Six slices rebuild no epoch, so that node has no other source. Requires 13 GB of memory, and the binary directory of
6f1e2f3 in CISTERN_RELEASED_BINARIES.
"""

from collections.abc import Iterator, Sequence
from pathlib import Path

from durability_support import log_progress, start_nodes, summarize_statuses, wait_for_nodes
from harness import Chain, Node, Verdict, import_distinct_slices, run_long_check, use_tmpfs
from released_versions import create_node

BODY_BYTES = 512 << 10
EPOCH_BLOCK_COUNT = 12
EPOCH_BYTES = EPOCH_BLOCK_COUNT * BODY_BYTES
# These 11.6 GB leave room for a window of three epochs.
IMPORTED_EPOCH_COUNT, MISSED_EPOCH_COUNT, LATER_EPOCH_COUNT = 1850, 2, 5
PRUNING_OPTIONS = ("--min-saved-slices", 4)
TIMEOUT_S = 120


def check_nodes(label: str, nodes: Sequence[Node], heights: range, *, has_window: bool) -> Iterator[str]:
    """Each of `nodes` must hold a slice of every epoch up to `heights`, and be within the storage cap."""
    epoch_count = heights.stop // EPOCH_BLOCK_COUNT
    expected_fields = {"slice_epoch_count": epoch_count, "unsaved_epoch_count": 0, "banned_peer_count": 0}
    max_bytes = epoch_count * EPOCH_BYTES * 0.015 + (1 << 20)
    has_passed = wait_for_nodes(
        nodes,
        lambda status: (
            expected_fields.items() <= status.items()
            and status["tail_alarm"] is None
            and status["stored_bytes"] <= max_bytes
            and (status.get("window_bytes", 0) >= 2 * EPOCH_BYTES) == has_window
        ),
        TIMEOUT_S,
    )
    summary = summarize_statuses(nodes, *expected_fields, "window_bytes", "stored_bytes")
    log_progress(f"{label}: {has_passed=}, {max_bytes=}, {summary}")
    if not has_passed:
        yield f"{label}: {summary}"


def find_errors() -> Iterator[str]:
    chain = Chain(body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    missed_start = IMPORTED_EPOCH_COUNT * EPOCH_BLOCK_COUNT
    missed_heights = range(missed_start, missed_start + MISSED_EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    later_heights = range(missed_heights.stop, missed_heights.stop + LATER_EPOCH_COUNT * EPOCH_BLOCK_COUNT)
    chain.generate_history(later_heights.stop)
    released_nodes = [create_node(chain, "6f1e2f3") for _ in range(3)]
    window_nodes, returning_nodes = ([create_node(chain, None) for _ in range(count)] for count in (3, 1))
    archive_path = chain.write_records(Path("archive.blocks"), range(missed_start))
    import_distinct_slices(released_nodes + window_nodes + returning_nodes, archive_path)
    archive_path.unlink()
    seed_addresses = [released_nodes[0].listen_address, window_nodes[0].listen_address]
    start_nodes(released_nodes + window_nodes, seed_addresses, *PRUNING_OPTIONS)

    released_nodes[0].load_blocks(chain, missed_heights)
    yield from check_nodes("upgraded nodes", window_nodes, missed_heights, has_window=True)
    yield from check_nodes("released nodes", released_nodes, missed_heights, has_window=False)
    start_nodes(returning_nodes, seed_addresses, *PRUNING_OPTIONS)
    yield from check_nodes("returning nodes", returning_nodes, missed_heights, has_window=True)
    for node in returning_nodes:
        if not (comparison := node.read_blocks(chain, missed_heights)).is_complete(len(missed_heights)):
            yield f"{node.data_directory}: {comparison}"

    for start in range(0, len(later_heights), EPOCH_BLOCK_COUNT):
        heights = later_heights[start : start + EPOCH_BLOCK_COUNT]
        released_nodes[0].load_blocks(chain, heights)
        yield from check_nodes(f"after {heights}", window_nodes + returning_nodes, heights, has_window=True)
    yield from check_nodes("released nodes at the end", released_nodes, later_heights, has_window=False)


@use_tmpfs()
def check_windows() -> Verdict:
    error = next(find_errors(), None)
    return Verdict(error is None, error or "the windows stayed within the cap, and supplied the returning nodes")


if __name__ == "__main__":
    run_long_check(check_windows, 900)
