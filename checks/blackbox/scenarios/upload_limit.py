"""The only holder of a chain has a `--monthly-upload-limit`, and is restarted while newcomers download from it."""

import time

from ..commands import fetch_json
from ..driver import Driver
from ..faults import wipe_directory

LIMIT_BYTES = 80_000_000
# Without the limit, the rounds would upload about twice `LIMIT_BYTES`.
UPLOAD_RATE = "8MB/s"
ROUND_COUNT = 50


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
        time.sleep(driver.generator.uniform(0.5, 2.5))
        uploaded_bytes += fetch_json(holder, "/v1/status")["uploaded_bytes"]
        holder.stop_process(driver.generator.choice(["kill", "kill", "kill", "terminate"]))
        newcomer.stop_process()
        wipe_directory(newcomer)
        driver.start_node(holder, [])
    driver.log_measurement("--monthly-upload-limit", holder, uploaded_bytes, LIMIT_BYTES)
    driver.log_answer("the uploads are paused at the limit", fetch_json(holder, "/v1/status")["is_upload_paused"], True)
    driver.create_client("acknowledged").read_stream(holder, 0, tip_height)
