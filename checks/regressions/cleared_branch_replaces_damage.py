"""After `clear-fork`, a peer on the abandoned branch does not replace damaged headers of the held chain.

The node holds 600 blocks, and has cleared a branch of heights 500 to 505. One bit flips in its segment of heights 257
to 512. With CISTERN_CONTROL=1, its only peer holds the first 506 blocks of the held chain instead of that branch.
"""

import time

from harness import (
    Chain,
    Node,
    Verdict,
    flip_bit,
    list_files,
    require_condition,
    run_check,
    run_tool,
    wait_for_exit,
    wait_until,
)
from operator_support import IS_CONTROL

FORK_HEIGHT = 500
BRANCH_BLOCK_COUNT = 6


def check_cleared_branch() -> Verdict:
    chain = Chain(body_bytes=1024).generate_history(600)
    fork = chain.create_fork(FORK_HEIGHT)
    for _ in range(BRANCH_BLOCK_COUNT):
        fork.append_block()
    node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights)
    node.post_blocks(fork, fork.heights)
    require_condition(wait_for_exit(node.process, 30) == 1, "the fork did not halt the node")
    run_tool(*node.build_command("clear-fork"))
    pack_path = list_files(node.data_directory, "*.pack")[0]
    flip_bit(pack_path, pack_path.stat().st_size - 50)

    peer = Node(chain.genesis_path).start_process().require_status()
    peer.load_blocks(chain if IS_CONTROL else fork, fork.heights)
    node.seed_addresses = [peer.listen_address]
    node.start_process().require_status()
    require_condition(wait_until(lambda: node.get_status().get("downloaded_bytes"), 30), "the peer sent no bytes")
    time.sleep(8)
    response = node.send_request("GET", f"/v1/blocks/{FORK_HEIGHT}", timeout_s=10)
    has_abandoned_block = response.body.startswith(fork.blocks[FORK_HEIGHT].header)

    post_status_code = node.post_blocks(chain, chain.heights).status_code
    is_halted = (node.data_directory / "fork-evidence").exists()
    return Verdict(
        not has_abandoned_block and post_status_code == 200 and not is_halted,
        f"GET of height {FORK_HEIGHT}: status_code={response.status_code}, {has_abandoned_block=}; "
        f"POST of the held chain: {post_status_code=}, {is_halted=}",
    )


if __name__ == "__main__":
    run_check(check_cleared_branch)
