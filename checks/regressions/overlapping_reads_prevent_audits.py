"""A node audits at each `--audit-interval-s`, and raises the alarm once too few holders exist (P20).

An epoch is saved on 14 nodes, of which 10 then leave for good. Each survivor has four clients that repeat their failed
read of one block of that epoch. With CISTERN_CONTROL=1 no client reads.
"""

import threading
import time
from pathlib import Path

from durability_support import IS_CONTROL, get_statuses, require_nodes, wait_for_nodes
from harness import Chain, Node, Verdict, run_long_check, update_schedule, use_tmpfs

BODY_BYTES, EPOCH_BLOCK_COUNT = 100_000, 100
NODE_COUNT, SURVIVOR_COUNT, MIN_SAVED_SLICES = 14, 4, 8
AUDIT_INTERVAL_S, ALARM_TIMEOUT_S = 20, 150
CLIENT_COUNT, CLIENT_START_DELAY_S, RETRY_DELAY_S = 4, 1.7, 0.2


def repeat_read(node: Node, status_codes: list[int | None]) -> None:
    while True:
        status_codes.append(node.send_request("GET", "/v1/blocks/5", timeout_s=120).status_code)
        time.sleep(RETRY_DELAY_S)


@use_tmpfs()
def check_audits() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=BODY_BYTES * EPOCH_BLOCK_COUNT)
    chain.generate_history(EPOCH_BLOCK_COUNT + 2)
    genesis_path, coding_lines = Path("small.toml"), f"slice_count = 256\nmin_saved_slices = {MIN_SAVED_SLICES}\n"
    genesis_path.write_text(update_schedule(chain.genesis_path).read_text() + coding_lines)
    nodes = [Node(genesis_path) for _ in range(NODE_COUNT)]
    for slice_id, node in enumerate(nodes):
        node.seed_addresses = [seed.listen_address for seed in nodes[:2]]
        node.start_process("--slice-id", slice_id, "--audit-interval-s", AUDIT_INTERVAL_S)
    require_nodes(nodes, 60)
    nodes[0].load_blocks(chain, chain.heights)
    require_nodes(nodes, 90, saved_height=EPOCH_BLOCK_COUNT - 1)
    time.sleep(8)

    survivors = nodes[:SURVIVOR_COUNT]
    for node in nodes[SURVIVOR_COUNT:]:
        node.delete_data()
    status_codes: list[int | None] = []
    for _ in range(0 if IS_CONTROL else CLIENT_COUNT):
        for node in survivors:
            threading.Thread(target=repeat_read, args=(node, status_codes), daemon=True).start()
        time.sleep(CLIENT_START_DELAY_S)
    has_alarm = wait_for_nodes(survivors, lambda status: status["coverage_verdict"] == "at_risk", ALARM_TIMEOUT_S)
    verdicts = [(status.get("coverage_verdict"), status.get("saved_height")) for status in get_statuses(survivors)]
    return Verdict(
        has_alarm,
        f"{SURVIVOR_COUNT} holders remain and {MIN_SAVED_SLICES} are required; verdicts and saved heights after up to "
        f"{ALARM_TIMEOUT_S} s and {len(status_codes)} reads with the status codes {set(status_codes)}: {verdicts}",
    )


if __name__ == "__main__":
    run_long_check(check_audits, 400)
