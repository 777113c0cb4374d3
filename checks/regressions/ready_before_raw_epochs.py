"""A node that has its slices is ready only once it stores the epochs that all of its peers keep raw.

Each node has imported its slices, like a slice joiner that was restarted. Control: the nodes start empty.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, require_nodes
from harness import Chain, Node, Verdict, require_condition, run_check, start_source_node, use_tmpfs

EPOCH_COUNT = 4
JOINER_COUNT = 5
READY_TIMEOUT_S = 20


def count_raw_epochs_when_ready(node: Node) -> int:
    deadline = time.monotonic() + READY_TIMEOUT_S
    while not (status := node.get_status()).get("ready"):
        require_condition(time.monotonic() < deadline, f"not ready in {READY_TIMEOUT_S} s: {status}")
        time.sleep(0.01)
    return int(status["unsaved_epoch_count"])


@use_tmpfs()
def check_ready_before_raw_epochs() -> Verdict:
    chain = Chain(epoch_bytes=6 << 20).generate_history(96 * EPOCH_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    holders = [start_source_node(chain)]
    holders += [Node(chain.genesis_path, [holders[0].listen_address]).start_process() for _ in range(2)]
    require_nodes(holders, 60, unsaved_epoch_count=EPOCH_COUNT)

    raw_epoch_counts = []
    for slice_id in range(JOINER_COUNT):
        node = Node(chain.genesis_path, [holder.listen_address for holder in holders])
        if not IS_CONTROL:
            node.import_archive(archive_path, slice_id)
        raw_epoch_counts.append(count_raw_epochs_when_ready(node.start_process()))
        node.delete_data()
    return Verdict(min(raw_epoch_counts) == EPOCH_COUNT, f"{raw_epoch_counts=}, expected {EPOCH_COUNT} each")


if __name__ == "__main__":
    run_check(check_ready_before_raw_epochs)
