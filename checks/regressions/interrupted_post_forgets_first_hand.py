"""Promise: without a schedule, a node returns an uncertified block that was posted there (docs/certificates.md). After
a restart, a ledger begins above the status's `held_height` (docs/http-api.md).

The node is killed during a POST. The ledger continues above `held_height`, and gets a 200 whose `next_height` follows
the tip. Every block must then be readable. With CISTERN_CONTROL=1 the node is killed after a complete POST of the
first half.
"""

import json
import os
import threading

from harness import Chain, Node, Verdict, get_unix_time_ms, omit_schedules, require_condition, run_check

BLOCK_COUNT, CERTIFICATE_INTERVAL, READ_HEIGHT = 3001, 10, 5


def check_post() -> Verdict:
    omit_schedules()
    chain = Chain()
    first_timestamp_ms = get_unix_time_ms() - BLOCK_COUNT * chain.block_interval_ms
    for height in range(BLOCK_COUNT):
        chain.append_block(first_timestamp_ms, is_certified=height % CERTIFICATE_INTERVAL == 0 or height % 256 == 0)
    node = Node(chain.genesis_path).start_process().require_status()
    if os.environ.get("CISTERN_CONTROL"):
        require_condition(node.post_blocks(chain, range(BLOCK_COUNT // 2 + 1)).status_code == 200, "the POST failed")
    else:
        thread = threading.Thread(target=node.post_blocks, args=(chain, chain.heights))
        thread.start()
        while thread.is_alive() and sum(path.stat().st_size for path in node.data_directory.glob("raw/*")) < 30_000_000:
            thread.join(0.002)
    node.kill_process()

    held_height = node.start_process().require_status().get_status()["held_height"]
    require_condition(READ_HEIGHT < (held_height or 0) < BLOCK_COUNT - 1, f"the kill missed the POST: {held_height=}")
    response = node.post_blocks(chain, range(held_height + 1, BLOCK_COUNT))
    require_condition(response.status_code == 200, f"the second POST returned {response}")
    next_height = json.loads(response.body)["next_height"]
    response = node.send_request("GET", f"/v1/blocks/{READ_HEIGHT}", timeout_s=100)
    error = None if response.status_code == 200 else response.body.decode()
    return Verdict(next_height <= READ_HEIGHT or error is None, f"{held_height=}, {next_height=}, {error=}")


run_check(check_post)
