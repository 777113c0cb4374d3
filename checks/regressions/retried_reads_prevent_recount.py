"""Once a fifth of the dialed holders have failed, `saved_height` falls within 8 minutes (docs/durability.md).

An epoch is saved on 14 nodes, of which 10 then leave for good. A client of each survivor repeats its failed read of one
block of that epoch after a second. With CISTERN_CONTROL=1 no client reads.
"""

import threading
import time
from pathlib import Path

from durability_support import IS_CONTROL, get_statuses, require_nodes, wait_for_nodes
from harness import Chain, Node, Verdict, run_long_check, update_schedule, use_tmpfs

BODY_BYTES, EPOCH_BLOCK_COUNT = 100_000, 100
NODE_COUNT, SURVIVOR_COUNT, MIN_SAVED_SLICES = 14, 4, 8
RECOUNT_TIMEOUT_S, RETRY_DELAY_S = 660, 1


def repeat_read(node: Node, status_codes: list[int | None]) -> None:
    while True:
        status_codes.append(node.send_request("GET", "/v1/blocks/5", timeout_s=120).status_code)
        time.sleep(RETRY_DELAY_S)


@use_tmpfs()
def check_saved_height() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=BODY_BYTES * EPOCH_BLOCK_COUNT)
    chain.generate_history(EPOCH_BLOCK_COUNT + 2)
    genesis_path, coding_lines = Path("small.toml"), f"slice_count = 256\nmin_saved_slices = {MIN_SAVED_SLICES}\n"
    genesis_path.write_text(update_schedule(chain.genesis_path).read_text() + coding_lines)
    nodes = [Node(genesis_path) for _ in range(NODE_COUNT)]
    for slice_id, node in enumerate(nodes):
        node.seed_addresses = [seed.listen_address for seed in nodes[:2]]
        node.start_process("--slice-id", slice_id)
    require_nodes(nodes, 60)
    nodes[0].load_blocks(chain, chain.heights)
    require_nodes(nodes, 90, saved_height=EPOCH_BLOCK_COUNT - 1)
    time.sleep(8)

    survivors = nodes[:SURVIVOR_COUNT]
    for node in nodes[SURVIVOR_COUNT:]:
        node.delete_data()
    status_codes: list[int | None] = []
    for node in [] if IS_CONTROL else survivors:
        threading.Thread(target=repeat_read, args=(node, status_codes), daemon=True).start()
    has_fallen = wait_for_nodes(survivors, lambda status: status["saved_height"] is None, RECOUNT_TIMEOUT_S)
    heights = [status.get("saved_height") for status in get_statuses(survivors)]
    return Verdict(
        has_fallen,
        f"{SURVIVOR_COUNT} holders remain and {MIN_SAVED_SLICES} are required; saved_height={heights} after up to "
        f"{RECOUNT_TIMEOUT_S} s and {len(status_codes)} reads with the status codes {set(status_codes)}",
    )


if __name__ == "__main__":
    run_long_check(check_saved_height, 900)
