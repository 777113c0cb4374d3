"""A consumer that resumes at its next height never receives a block that does not follow its last one.

A follower streams the blocks of one branch of a certified fork, and is killed before its next periodic sync. At the
restart, its only peer is on the other branch. The node must halt, as it does after SIGTERM (CISTERN_CONTROL=1). Both
branches have the same bodies, so that stale bodies cannot affect the result.
"""

from blake3 import blake3
from harness import HEADER, Chain, Node, Verdict, require_condition, run_check, start_source_node, wait_until
from recovery_support import IS_CONTROL, create_fork, parse_records

FORK_HEIGHT = 50
DELIVERED_COUNT = 55
BLOCK_COUNT = 60


def check_resumed_stream() -> Verdict:
    chain = Chain(body_bytes=20_000).generate_history(BLOCK_COUNT)
    fork = create_fork(chain, FORK_HEIGHT, has_same_bodies=True)
    first_source = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(FORK_HEIGHT))
    follower = Node(chain.genesis_path, [first_source.listen_address])
    follower.start_process().require_status(held_height=FORK_HEIGHT - 1).stop_process()
    follower.start_process().require_status()
    first_source.load_blocks(chain, range(FORK_HEIGHT, DELIVERED_COUNT))
    follower.require_status(delivered_height=DELIVERED_COUNT - 1)
    applied_records = parse_records(follower.send_request("GET", "/v1/blocks?from=0").body)
    require_condition(len(applied_records) == DELIVERED_COUNT, f"the stream had {len(applied_records)} records")
    if IS_CONTROL:
        follower.stop_process()
    follower.kill_process()
    first_source.kill_process()

    follower.seed_addresses = [start_source_node(fork).listen_address]
    follower.start_process()
    wait_until(lambda: follower.has_status(ready=True, header_height=BLOCK_COUNT - 1) or not follower.is_running(), 20)
    wait_until(lambda: not follower.is_running(), 5)
    response = follower.send_request("GET", f"/v1/blocks?from={DELIVERED_COUNT}")
    resumed_records = parse_records(response.body) if response.status_code == 200 else []
    last_id = blake3(applied_records[-1][0]).digest()
    has_crossed = bool(resumed_records) and HEADER.unpack(resumed_records[0][0])[3] != last_id
    return Verdict(
        not has_crossed,
        f"HTTP {response.status_code}, resumed_record_count={len(resumed_records)}, {has_crossed=}; "
        f"follower: {follower.format_status('ready', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_resumed_stream)
