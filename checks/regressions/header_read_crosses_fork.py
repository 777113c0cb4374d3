"""A node that has returned a certified header never returns another header for that height.

A follower answers `GET /v1/headers/{height}` on one branch of a certified fork, and is killed before its next periodic
sync. At the restart, its only peer is on the other branch. The node must halt, as it does after SIGTERM
(CISTERN_CONTROL=1).
"""

import json

from harness import Chain, Node, Verdict, require_condition, run_check, start_source_node, wait_until
from recovery_support import IS_CONTROL, create_fork

FORK_HEIGHT = 50
READ_HEIGHT = 54
BLOCK_COUNT = 60


def read_block_id(node: Node, height: int) -> str | None:
    response = node.send_request("GET", f"/v1/headers/{height}")
    return json.loads(response.body)["id"] if response.status_code == 200 else None


def check_header_read() -> Verdict:
    chain = Chain(body_bytes=20_000).generate_history(BLOCK_COUNT)
    fork = create_fork(chain, FORK_HEIGHT, has_same_bodies=False)
    first_source = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(FORK_HEIGHT))
    follower = Node(chain.genesis_path, [first_source.listen_address])
    follower.start_process().require_status(held_height=FORK_HEIGHT - 1).stop_process()
    follower.start_process().require_status()
    first_source.load_blocks(chain, range(FORK_HEIGHT, READ_HEIGHT + 1))
    follower.require_status(held_height=READ_HEIGHT)
    first_id = read_block_id(follower, READ_HEIGHT)
    require_condition(first_id, f"the follower did not return the header of height {READ_HEIGHT}")
    if IS_CONTROL:
        follower.stop_process()
    follower.kill_process()
    first_source.kill_process()

    follower.seed_addresses = [start_source_node(fork).listen_address]
    follower.start_process()
    wait_until(lambda: follower.has_status(ready=True, header_height=BLOCK_COUNT - 1) or not follower.is_running(), 20)
    wait_until(lambda: not follower.is_running(), 5)
    second_id = read_block_id(follower, READ_HEIGHT)
    return Verdict(
        second_id in (None, first_id),
        f"{first_id=}, {second_id=}; follower: {follower.format_status('ready', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_header_read)
