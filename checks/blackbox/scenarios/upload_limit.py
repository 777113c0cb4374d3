"""The only holder of a chain has a `--monthly-upload-limit`, and is restarted while newcomers download from it."""

import time

from ..commands import fetch_json
from ..driver import Driver
from ..faults import wipe_directory
from ..network import Node

LIMIT_BYTES = 80_000_000
UPLOAD_RATE = "8MB/s"
# Without the limit, the rounds would upload about twice `LIMIT_BYTES`.
ROUND_COUNT = 32
MAX_ROUND_BYTES = 10_000_000
# A holder that still serves at its limit then has time to do so.
PAUSED_ROUND_S = 2


def wait_for_upload(driver: Driver, holder: Node, min_bytes: int) -> int:
    """Returns the bytes that the process has uploaded, once they reach `min_bytes` or it has paused."""

    def get_pending() -> list[str]:
        status = fetch_json(holder, "/v1/status")
        if status["is_upload_paused"]:
            time.sleep(PAUSED_ROUND_S)
        return [] if status["is_upload_paused"] or status["uploaded_bytes"] >= min_bytes else [holder.name]

    driver.wait_until(f"{min_bytes} bytes are uploaded", get_pending)
    return int(fetch_json(holder, "/v1/status")["uploaded_bytes"])


def run_upload_limit(driver: Driver) -> None:
    """Sums the uploads of the processes, so the result does not rest on the node's persistent counter."""
    holder, newcomer = driver.network.nodes
    tip_height = driver.ledger.get_tip_height()
    holder.extra_arguments = ["--monthly-upload-limit", str(LIMIT_BYTES), "--upload-limit", UPLOAD_RATE]
    driver.start_node(holder, [])
    driver.submit_blocks(holder, range(tip_height + 1))
    uploaded_bytes = 0
    for _ in range(ROUND_COUNT):
        newcomer.start_process([holder])
        uploaded_bytes += wait_for_upload(driver, holder, driver.generator.randint(1, MAX_ROUND_BYTES))
        holder.stop_process(driver.generator.choice(["kill", "kill", "kill", "terminate"]))
        newcomer.stop_process()
        wipe_directory(newcomer)
        driver.start_node(holder, [])
    driver.log_measurement("--monthly-upload-limit", holder, uploaded_bytes, LIMIT_BYTES)
    driver.log_answer("the uploads are paused at the limit", fetch_json(holder, "/v1/status")["is_upload_paused"], True)
    driver.create_client("acknowledged").read_stream(holder, 0, tip_height)
