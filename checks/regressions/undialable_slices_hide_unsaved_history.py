"""Storage nodes keep history raw in a network that cannot save, although most nodes are undialable (P13, P62).

Twelve dialable `storage` nodes have 5 distinct slices, and `min_saved_slices` is 10. Forty undialable `storage` nodes
have further slices, which count toward no proof. Three undialable full nodes hold four unsaved epochs raw. The history
must outlast the loss of those three. With CISTERN_CONTROL=1, the undialable storage nodes repeat the same 5 slices.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, require_nodes, start_nodes, summarize_statuses
from harness import Chain, Node, Verdict, run_long_check, use_tmpfs, wait_until
from overload_support import measure_raw_epochs

BODY_BYTES = 256 << 10
EPOCH_BLOCK_COUNT, EPOCH_COUNT = 24, 4
FULL_NODE_COUNT, DIALABLE_COUNT, UNDIALABLE_COUNT = 3, 12, 40
SLICE_COUNT, MIN_SAVED_SLICES = 5, 10
FETCH_TIMEOUT_S = 160


def start_undialable_nodes(nodes: list[Node], seed_addresses: list[str], *arguments: str) -> None:
    for node in nodes:
        node.seed_addresses = seed_addresses
        node.start_process("--advertise", f"{node.api_host}:9", *arguments)
    require_nodes(nodes, 60)


@use_tmpfs()
def check_history() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.genesis_path.write_text(f"{chain.genesis_path.read_text()}min_saved_slices = {MIN_SAVED_SLICES}\n")
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)

    def create_holder(slice_id: int) -> Node:
        return Node(chain.genesis_path).import_archive(archive_path, slice_id)

    full_nodes = [Node(chain.genesis_path) for _ in range(FULL_NODE_COUNT)]
    dialable_nodes = [create_holder(index % SLICE_COUNT) for index in range(DIALABLE_COUNT)]
    undialable_nodes = [
        create_holder(index % SLICE_COUNT if IS_CONTROL else SLICE_COUNT + index) for index in range(UNDIALABLE_COUNT)
    ]
    storage_nodes = dialable_nodes + undialable_nodes
    seed_addresses = [node.listen_address for node in dialable_nodes[:3]]
    start_nodes(dialable_nodes, seed_addresses, "--role", "storage")
    start_undialable_nodes(undialable_nodes, seed_addresses, "--role", "storage")
    time.sleep(8)
    start_undialable_nodes(full_nodes, seed_addresses)
    for node in full_nodes:
        node.load_blocks(chain, chain.heights)
    require_nodes(full_nodes, 60, ready=True)

    def count_raw_epochs(nodes: list[Node]) -> list[int]:
        return [len(measure_raw_epochs(node).keys() - {EPOCH_COUNT}) for node in nodes]

    wait_until(lambda: time.sleep(1) or min(count_raw_epochs(storage_nodes)) == EPOCH_COUNT, FETCH_TIMEOUT_S)
    raw_counts = count_raw_epochs(full_nodes), count_raw_epochs(storage_nodes)
    statuses = summarize_statuses(storage_nodes, "acting_role", "ready")
    full_statuses = summarize_statuses(full_nodes, "saved_height")
    for node in full_nodes:
        node.delete_data()
    comparison = storage_nodes[0].read_blocks(chain, chain.heights)
    return Verdict(
        comparison.is_complete(len(chain.blocks)),
        f"{raw_counts=} of {EPOCH_COUNT}, {statuses}, {full_statuses=}; without the full nodes: {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_history, 300)
