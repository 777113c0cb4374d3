"""A directory of the pinned branch starts again once the operator has corrected a wrong pin (docs/recovering.md, Pins).

The directory holds only the kept branch. Its higher pin is correct, and its lower pin names a block of the abandoned
branch. The node meets one peer of that branch. The operator then corrects the lower pin, and gives it a correct peer.
With CISTERN_CONTROL=1 it never meets that peer. With CISTERN_WRONG_PIN=genesis the wrong pin is in the genesis file,
and otherwise in the directory.
"""

import os

from harness import Chain, Node, Verdict, run_check, run_tool, start_source_node, wait_for_exit, wait_until
from maintenance_support import IS_CONTROL, format_pin, write_pinned_genesis

FORK_HEIGHT, HELD_COUNT, WRONG_PIN_HEIGHT, PIN_HEIGHT, BLOCK_COUNT = 20, 30, 40, 50, 60


def check_start() -> Verdict:
    chain = Chain(body_bytes=1000).generate_history(BLOCK_COUNT)
    abandoned_chain = chain.create_fork(FORK_HEIGHT)
    for _ in range(FORK_HEIGHT, BLOCK_COUNT):
        abandoned_chain.append_block()
    node = Node(chain.genesis_path).start_process().require_status()
    node.load_blocks(chain, range(HELD_COUNT)).stop_process()
    is_genesis_wrong = os.environ.get("CISTERN_WRONG_PIN") == "genesis"
    if is_genesis_wrong:
        node.genesis_path = write_pinned_genesis(abandoned_chain, WRONG_PIN_HEIGHT)
        run_tool(*node.build_command("clear-fork", "--pin", format_pin(chain, PIN_HEIGHT)))
    else:
        node.genesis_path = write_pinned_genesis(chain, PIN_HEIGHT)
        run_tool(*node.build_command("clear-fork", "--pin", format_pin(abandoned_chain, WRONG_PIN_HEIGHT)))
    old_peer = start_source_node(abandoned_chain)
    node.seed_addresses = [] if IS_CONTROL else [old_peer.listen_address]
    first_exit_code = wait_for_exit(node.start_process().process, 8)
    node.stop_process()
    old_peer.stop_process()

    node.genesis_path = write_pinned_genesis(chain, PIN_HEIGHT)
    run_tool(*node.build_command("clear-fork", "--pin", format_pin(chain, PIN_HEIGHT)))
    node.seed_addresses = [start_source_node(chain).listen_address]
    node.start_process()
    wait_until(lambda: not node.is_running() or node.has_status(ready=True), 20)
    is_ready, status = node.has_status(ready=True), node.format_status("ready", "held_height")
    node.stop_process()
    return Verdict(is_ready, f"{first_exit_code=}, {status}, verify: {node.run_verify().output[-400:]}")


if __name__ == "__main__":
    run_check(check_start)
