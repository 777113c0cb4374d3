"""Promise: `cometbft feed` continues where the node stands and posts lost blocks again (docs/cometbft.md, step 3), and
a node keeps at most 1.5% of sealed history.

The node serves an exported archive, as in step 2, and `feed` follows the tip. One bit decays in the stored headers of
heights 2 to 257. `feed` may post those again, but must then return to the tip, and not post all later history before
the next block. With CISTERN_CONTROL=1 no bit decays.
"""

import os
import random
import re
import subprocess
import time
from pathlib import Path

from connector_support import CometChain, MockSource, start_rpc_node
from harness import Verdict, flip_bit, require_condition, run_check

BLOCK_COUNT, BLOCK_BYTES, EPOCH_BYTES = 2110, 256_000, 256 << 20
DAMAGE_OFFSET, DAMAGED_HEIGHT, MAX_FETCHED_COUNT = 10_000, 100, 1200


def check_feed() -> Verdict:
    chain, transaction = CometChain(dict.fromkeys(range(4), 10), tip_index=BLOCK_COUNT), random.randbytes(BLOCK_BYTES)
    for _ in range(BLOCK_COUNT):
        chain.append_block([transaction])
    source, archive_path = MockSource(chain), Path("history.blocks")
    genesis_path = source.write_genesis("--mean-block-bytes", BLOCK_BYTES)
    genesis_path.write_text(re.sub(r"epoch_bytes = \d+", f"epoch_bytes = {EPOCH_BYTES}", genesis_path.read_text()))
    result = source.run_command("export", output_path=archive_path)
    require_condition(result.exit_code == 0, f"cometbft export: {result}")
    node = start_rpc_node(genesis_path, "--archive", archive_path).require_status(held_height=BLOCK_COUNT)
    with Path("feed.log").open("wb") as log_file:
        subprocess.Popen(source.build_command("feed", "--api", node.api_address), stderr=log_file)
    node.require_status(held_height=chain.append_block().tip_height)
    initial_bytes = node.get_status()["stored_bytes"]

    source.paths.clear()
    require_condition(node.stop_process() == 0, "the node did not stop")
    if not os.environ.get("CISTERN_CONTROL"):
        flip_bit(node.data_directory / "headers/0000000000.pack", DAMAGE_OFFSET)
    node.start_process("--archive", archive_path).require_status()
    node.send_request("GET", f"/v1/headers/{DAMAGED_HEIGHT}")
    node.require_status(90, held_height=chain.append_block().tip_height)
    start_time = time.monotonic()
    node.require_status(90, held_height=chain.append_block().tip_height)
    delay_s = time.monotonic() - start_time
    fetched_count = sum(path.startswith("/block?") for path in source.paths)
    stored_bytes = node.get_status()["stored_bytes"]
    observation = f"{fetched_count=}, {delay_s=:.1f}, {initial_bytes=}, {stored_bytes=}"
    return Verdict(fetched_count < MAX_FETCHED_COUNT, observation)


run_check(check_feed)
