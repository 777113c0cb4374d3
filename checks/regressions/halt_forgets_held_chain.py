"""After `clear-fork`, a node never delivers the branch that its evidence marks `received`.

A follower halts on a fork, and is killed while it still serves the evidence. The operator runs `clear-fork`, and the
first peer that the node reaches still has the abandoned branch. With CISTERN_CONTROL=1, the follower exits by itself.
"""

import time

from harness import Chain, Node, Verdict, require_condition, run_check, start_source_node, wait_for_exit, wait_until
from operator_support import IS_CONTROL, run_subcommand
from recovery_support import create_fork

FORK_HEIGHT = 20
BLOCK_COUNT = 25


def check_held_chain() -> Verdict:
    chain = Chain().generate_history(BLOCK_COUNT)
    fork = create_fork(chain, FORK_HEIGHT, has_same_bodies=False)
    source, abandoned_peer = start_source_node(chain), start_source_node(fork)
    node = Node(chain.genesis_path, [source.listen_address]).start_process().require_status(held_height=BLOCK_COUNT - 1)
    source.stop_process()
    node.post_blocks(fork, range(FORK_HEIGHT, BLOCK_COUNT))
    evidence_path = node.data_directory / "fork-evidence"
    require_condition(wait_until(evidence_path.exists, 10), "the node did not halt in 10 s")
    wait_for_exit(node.process, 40 if IS_CONTROL else 1.5)
    node.kill_process()
    result = run_subcommand(node, "clear-fork")
    require_condition(result.exit_code == 0, f"clear-fork: {result}")

    node.seed_addresses = [abandoned_peer.listen_address]
    node.start_process().require_status()
    time.sleep(8)
    response = node.send_request("GET", f"/v1/blocks/{BLOCK_COUNT - 1}", timeout_s=10)
    is_abandoned_block = response.body.startswith(fork.blocks[-1].header)
    return Verdict(
        not is_abandoned_block,
        f"HTTP {response.status_code}, {is_abandoned_block=}, {node.format_status('ready', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_held_chain)
