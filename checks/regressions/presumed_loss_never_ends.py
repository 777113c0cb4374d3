"""A peer repairs a certificate file that was damaged before the upgrade, also beside an uncertified block.

Requires the binary directory of 43f87ef in CISTERN_PREVIOUS_BINARIES. With CISTERN_CONTROL=1, every block is certified.
"""

import os
from pathlib import Path

from harness import (
    Chain,
    CustomCommandNode,
    Verdict,
    flip_bit,
    get_unix_time_ms,
    require_condition,
    run_check,
    start_source_node,
    wait_until,
)
from operator_support import IS_CONTROL

BLOCK_COUNT = 800
UNCERTIFIED_HEIGHT = 300
REPAIR_TIMEOUT_S = 45


def check_presumed_loss() -> Verdict:
    old_binary_path = Path(os.environ.get("CISTERN_PREVIOUS_BINARIES", ""), "cistern")
    require_condition(old_binary_path.is_file(), "set CISTERN_PREVIOUS_BINARIES to the binary directory of 43f87ef")
    chain = Chain(block_interval_ms=600_000, body_bytes=4096)
    first_timestamp_ms = get_unix_time_ms() - (BLOCK_COUNT - 1) * chain.block_interval_ms
    for height in range(BLOCK_COUNT):
        chain.append_block(first_timestamp_ms, is_certified=IS_CONTROL or height != UNCERTIFIED_HEIGHT)
    node = CustomCommandNode(chain.genesis_path).set_base_command(str(old_binary_path))
    node.start_process().require_status().load_blocks(chain, chain.heights).stop_process()
    path = node.data_directory / "headers/0000000001.certificates"
    flip_bit(path, path.read_bytes().index(chain.blocks[400].certificate[-64:]))

    node.seed_addresses = [start_source_node(chain).listen_address]
    node.set_base_command().start_process().require_status(ready=True)
    is_repaired = wait_until(lambda: node.has_status(local_error=None), REPAIR_TIMEOUT_S)
    comparison = node.read_blocks(chain, chain.heights)
    return Verdict(
        is_repaired and comparison.is_complete(BLOCK_COUNT), f"{comparison}, {node.format_status('local_error')}"
    )


if __name__ == "__main__":
    run_check(check_presumed_loss)
