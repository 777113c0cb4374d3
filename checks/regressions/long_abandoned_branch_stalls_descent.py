"""After a fork, the operator posts the kept branch to a new node, which then fetches the blocks below the fork from the
old ones (docs/recovering.md, A certified fork, step 2).

The abandoned branch has 900 blocks, and the pin is 10 blocks above the fork. With CISTERN_CONTROL=1 that branch has one
block.
"""

from harness import Chain, Node, Verdict, run_check, run_tool, wait_until
from maintenance_support import IS_CONTROL, format_pin, write_pinned_genesis

FORK_HEIGHT, PIN_HEIGHT, BLOCK_COUNT = 590, 600, 610
ABANDONED_BLOCK_COUNT = 1 if IS_CONTROL else 900
TIMEOUT_S = 40


def check_recovery() -> Verdict:
    chain = Chain(body_bytes=1000).generate_history(BLOCK_COUNT + ABANDONED_BLOCK_COUNT)
    abandoned_chain = chain.create_fork(FORK_HEIGHT)
    for _ in range(ABANDONED_BLOCK_COUNT):
        abandoned_chain.append_block()
    old_node = Node(chain.genesis_path).start_process().require_status()
    old_node.load_blocks(abandoned_chain, abandoned_chain.heights).stop_process()
    run_tool(*old_node.build_command("clear-fork", "--pin", format_pin(abandoned_chain, FORK_HEIGHT)))
    old_node.start_process().require_status()
    node = Node(write_pinned_genesis(chain, PIN_HEIGHT), [old_node.listen_address]).start_process().require_status()
    node.post_blocks(chain, range(FORK_HEIGHT, BLOCK_COUNT))
    has_common_blocks = wait_until(lambda: node.has_status(held_height=FORK_HEIGHT - 1), TIMEOUT_S)
    return Verdict(has_common_blocks, node.format_status("held_height", "anchor_height", "connected_peer_count"))


run_check(check_recovery)
