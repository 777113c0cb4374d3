"""After `clear-fork`, a later fork halts the node also if the peer's branch is the shorter one.

The peer halts first. With CISTERN_CONTROL=1 the node has cleared no earlier fork.
"""

from harness import Chain, Node, Verdict, require_condition, run_check, start_source_node, wait_for_exit
from operator_support import IS_CONTROL, run_subcommand

FIRST_BLOCK_COUNT = 600
BLOCK_COUNT = 900
HALT_EXIT_CODE = 1
HALT_TIMEOUT_S = 35


def start_forked_peer(chain: Chain, seed: Node, fork_height: int, block_count: int) -> Node:
    branch = chain.create_fork(fork_height)
    branch.branch_name = f"fork at {fork_height}"
    while len(branch.blocks) < block_count:
        branch.append_block()
    peer = Node(chain.genesis_path).start_process().require_status().load_blocks(branch, branch.heights)
    peer.stop_process()
    peer.seed_addresses = [seed.listen_address]
    return peer.start_process()


def check_second_fork() -> Verdict:
    chain = Chain(body_bytes=20_000).generate_history(FIRST_BLOCK_COUNT)
    node = start_source_node(chain)
    if not IS_CONTROL:
        peer = start_forked_peer(chain, node, 550, 590)
        require_condition(wait_for_exit(node.process, HALT_TIMEOUT_S) == HALT_EXIT_CODE, "the first fork did not halt")
        peer.delete_data()
        result = run_subcommand(node, "clear-fork")
        require_condition(result.exit_code == 0, f"clear-fork: {result}")
        node.start_process().require_status()
    while len(chain.blocks) < BLOCK_COUNT:
        chain.append_block()
    node.load_blocks(chain, range(FIRST_BLOCK_COUNT, BLOCK_COUNT))
    peer = start_forked_peer(chain, node, 800, 880)
    exit_code = wait_for_exit(node.process, HALT_TIMEOUT_S)
    return Verdict(
        exit_code == HALT_EXIT_CODE, f"the node has {exit_code=}; the peer has exit_code={peer.process.poll()}"
    )


if __name__ == "__main__":
    run_check(check_second_fork)
