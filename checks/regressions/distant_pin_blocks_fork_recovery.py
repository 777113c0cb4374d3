"""After a fork, the operator pins a block of the kept branch, and posts that branch to a new node, which fetches the
blocks below the fork from the old ones (docs/recovering.md, A certified fork).

The pin is 200 blocks, or 4 MB, above the fork, and one POST has all of the kept branch. With CISTERN_CONTROL=1
the pin is 10 blocks above the fork.
"""

from harness import Chain, Node, Verdict, run_check, run_tool, wait_until
from maintenance_support import IS_CONTROL, format_pin, write_pinned_genesis

FORK_HEIGHT, BLOCK_COUNT = 590, 800


def check_recovery() -> Verdict:
    chain = Chain(body_bytes=20_000).generate_history(BLOCK_COUNT)
    abandoned_chain = chain.create_fork(FORK_HEIGHT)
    abandoned_chain.append_block()
    old_node = Node(chain.genesis_path).start_process().require_status()
    old_node.load_blocks(abandoned_chain, abandoned_chain.heights).stop_process()
    run_tool(*old_node.build_command("clear-fork", "--pin", format_pin(abandoned_chain, FORK_HEIGHT)))
    old_node.start_process().require_status()
    genesis_path = write_pinned_genesis(chain, FORK_HEIGHT + (10 if IS_CONTROL else 200))
    node = Node(genesis_path, [old_node.listen_address]).start_process().require_status()
    is_posted = wait_until(lambda: node.post_blocks(chain, chain.heights[FORK_HEIGHT:]).status_code == 200, 10)
    is_complete = wait_until(lambda: node.has_status(held_height=BLOCK_COUNT - 1), 6)
    return Verdict(is_complete, f"{is_posted=}, {node.format_status('held_height', 'anchor_height')}")


run_check(check_recovery)
