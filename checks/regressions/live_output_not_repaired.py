"""Promise: an output file is verified and continued, and the node "rewrites damaged records in place" (docs/cli.md,
Output files).

A node follows a live CometBFT chain with `--output`, so its records have the commit that `feed` posted with each tip.
The next checkpoint makes every node drop those commits. One bit then decays in the header of such a record. With
CISTERN_CONTROL=1 the blocks arrive in one batch, so that the record has no commit.
"""

import os
import subprocess
from pathlib import Path

from connector_support import CometChain, MockSource, start_rpc_node
from harness import Verdict, flip_bit, require_condition, run_check, wait_until

from blackbox.cometbft.encoding import split_bodies

LIVE_BLOCK_COUNT, BLOCK_COUNT, DAMAGED_HEIGHT = 10, 270, 5


def check_repair() -> Verdict:
    chain = CometChain(dict.fromkeys(range(4), 10), tip_index=BLOCK_COUNT).append_block([b"key=value"])
    source, output_path = MockSource(chain), Path("output.blocks")
    seed = start_rpc_node(source.write_genesis("--block-interval-ms", chain.interval_ms))
    node = start_rpc_node(seed.genesis_path, "--output", output_path, seed_addresses=[seed.listen_address])
    if not os.environ.get("CISTERN_CONTROL"):
        with Path("feed.log").open("wb") as log_file:
            feed = subprocess.Popen(source.build_command("feed", "--api", seed.api_address), stderr=log_file)
        while chain.tip_height < LIVE_BLOCK_COUNT:
            node.require_status(delivered_height=chain.append_block([b"key=value"]).tip_height)
        feed.kill()
    while chain.tip_height < BLOCK_COUNT:
        chain.append_block([b"key=value"])
    require_condition(source.feed_node(seed).exit_code == 0, "cometbft feed failed")
    node.require_status(delivered_height=BLOCK_COUNT, ready=True)
    require_condition(node.stop_process() == 0, "the node did not stop")

    content = output_path.read_bytes()
    flip_bit(output_path, content.index(bytes.fromhex(chain.get_block(DAMAGED_HEIGHT).header["app_hash"])))
    node.start_process("--output", output_path)
    wait_until(lambda: not node.is_running() or node.has_status(ready=True), 60)
    is_repaired = split_bodies(output_path.read_bytes()) == split_bodies(content) and node.has_status(ready=True)
    return Verdict(is_repaired, f"{is_repaired=}, {node.format_status('ready', 'not_ready_reason')}")


run_check(check_repair)
