"""Storage nodes keep history raw in a network that cannot save, although its full nodes are undialable (P13).

Twelve `storage` nodes have 5 distinct slices, and `min_saved_slices` is 10. Three undialable full nodes hold four
unsaved epochs raw. The history must outlast the loss of those three. With CISTERN_CONTROL=1, they are dialable.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, require_nodes, start_nodes, summarize_statuses
from harness import Chain, Node, Verdict, run_long_check, use_tmpfs, wait_until
from overload_support import measure_raw_epochs

BODY_BYTES = 256 << 10
EPOCH_BLOCK_COUNT, EPOCH_COUNT = 24, 4
FULL_NODE_COUNT, STORAGE_NODE_COUNT = 3, 12
SLICE_COUNT, MIN_SAVED_SLICES = 5, 10
FETCH_TIMEOUT_S = 60


@use_tmpfs()
def check_history() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.genesis_path.write_text(f"{chain.genesis_path.read_text()}min_saved_slices = {MIN_SAVED_SLICES}\n")
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    full_nodes = [Node(chain.genesis_path) for _ in range(FULL_NODE_COUNT)]
    storage_nodes = [
        Node(chain.genesis_path).import_archive(archive_path, index % SLICE_COUNT)
        for index in range(STORAGE_NODE_COUNT)
    ]
    seed_addresses = [node.listen_address for node in storage_nodes[:3]]
    start_nodes(storage_nodes, seed_addresses, "--role", "storage")
    start_nodes(full_nodes, seed_addresses, *(() if IS_CONTROL else ("--advertise", "127.99.0.1:9")))
    for node in full_nodes:
        node.load_blocks(chain, chain.heights)
    require_nodes(full_nodes, 60, ready=True)

    def count_raw_epochs(nodes: list[Node]) -> list[int]:
        return [len(measure_raw_epochs(node).keys() - {EPOCH_COUNT}) for node in nodes]

    wait_until(lambda: min(count_raw_epochs(storage_nodes)) == EPOCH_COUNT, FETCH_TIMEOUT_S)
    time.sleep(5)
    raw_counts = count_raw_epochs(full_nodes), count_raw_epochs(storage_nodes)
    statuses = summarize_statuses(storage_nodes, "acting_role", "ready")
    for node in full_nodes:
        node.delete_data()
    comparison = storage_nodes[0].read_blocks(chain, chain.heights)
    return Verdict(
        comparison.is_complete(len(chain.blocks)),
        f"{raw_counts=} of {EPOCH_COUNT}, {statuses}; without the full nodes: {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_history)
