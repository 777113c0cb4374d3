"""A node that has lost `headers/` on one branch of a fork halts on the other, instead of stalling there.

The kept branch has no certificate at some heights at which the abandoned one had one. With CISTERN_CONTROL=1, the node
was on the kept branch, and must deliver it.
"""

import shutil
import time

from harness import Chain, Verdict, run_check, start_source_node, wait_for_exit
from operator_support import IS_CONTROL

FORK_HEIGHT = 200
BLOCK_COUNT = 300
CERTIFICATE_PERIOD = 4


def check_kept_branch() -> Verdict:
    abandoned_chain = Chain(body_bytes=16_000).generate_history(BLOCK_COUNT)
    abandoned_chain.has_schedule = False
    kept_chain = abandoned_chain.create_fork(FORK_HEIGHT)
    for height in range(FORK_HEIGHT, BLOCK_COUNT):
        kept_chain.append_block(is_certified=height % CERTIFICATE_PERIOD == 0 or height == BLOCK_COUNT - 1)
    source, node = start_source_node(kept_chain), start_source_node(kept_chain if IS_CONTROL else abandoned_chain)
    node.stop_process()
    shutil.rmtree(node.data_directory / "headers")
    node.seed_addresses = [source.listen_address]
    node.start_process()
    if not IS_CONTROL:
        exit_code = wait_for_exit(node.process, 60)
        return Verdict(exit_code == 1 and (node.data_directory / "fork-evidence").exists(), f"{exit_code=}")
    node.require_status(held_height=BLOCK_COUNT - 1)
    time.sleep(40)
    comparison = node.read_blocks(kept_chain, kept_chain.heights)
    return Verdict(comparison.is_complete(BLOCK_COUNT), f"{comparison}, {node.format_status('ready', 'local_error')}")


if __name__ == "__main__":
    run_check(check_kept_branch)
