"""After a fork, the operator posts the kept branch to a new node, from the fork through the pin, and the node then
fetches the blocks below the fork from the old ones (docs/recovering.md, A certified fork, step 2).

The branch is posted in batches of 100 blocks, and the client repeats the third, as after a lost response. With
CISTERN_CONTROL=1 it repeats none.
"""

from harness import Chain, Node, Verdict, run_check, run_tool, wait_until
from maintenance_support import IS_CONTROL, format_pin, write_pinned_genesis

FORK_HEIGHT, PIN_HEIGHT, BLOCK_COUNT, BATCH_SIZE = 590, 980, 990, 100


def check_recovery() -> Verdict:
    chain = Chain(body_bytes=1000).generate_history(BLOCK_COUNT)
    abandoned_chain = chain.create_fork(FORK_HEIGHT)
    abandoned_chain.append_block()
    old_node = Node(chain.genesis_path).start_process().require_status()
    old_node.load_blocks(abandoned_chain, abandoned_chain.heights).stop_process()
    run_tool(*old_node.build_command("clear-fork", "--pin", format_pin(abandoned_chain, FORK_HEIGHT)))
    old_node.start_process().require_status()
    node = Node(write_pinned_genesis(chain, PIN_HEIGHT), [old_node.listen_address]).start_process().require_status()
    for index in (0, 1, 2, 3) if IS_CONTROL else (0, 1, 2, 2, 3):
        first_height = FORK_HEIGHT + index * BATCH_SIZE
        node.post_blocks(chain, range(first_height, first_height + BATCH_SIZE))
    has_common_blocks = wait_until(lambda: node.has_status(held_height=FORK_HEIGHT - 1), 20)
    return Verdict(has_common_blocks, node.format_status("held_height", "anchor_height"))


run_check(check_recovery)
