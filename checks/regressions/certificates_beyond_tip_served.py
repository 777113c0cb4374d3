"""An honest node that was killed on one branch of a fork is not banned by the nodes of the other.

The follower's certificate files outlive its unsynced headers. No file is damaged. The other branch has fewer
certificates, so its nodes ask the follower for them. With CISTERN_CONTROL=1, the follower is killed on the kept branch.
"""

import time

from harness import Chain, Node, Verdict, omit_schedules, run_check, start_source_node
from recovery_support import IS_CONTROL, encode_last_certified_records

FORK_HEIGHT = 20
BLOCK_COUNT = 100
CERTIFICATE_PERIOD = 4
FOLLOWER_COUNT = 6


def check_surviving_certificates() -> Verdict:
    abandoned_chain = Chain(body_bytes=16_000).generate_history(BLOCK_COUNT)
    kept_chain = abandoned_chain.create_fork(FORK_HEIGHT)
    for height in range(FORK_HEIGHT, BLOCK_COUNT):
        kept_chain.append_block(is_certified=height % CERTIFICATE_PERIOD == 0 or height == BLOCK_COUNT - 1)
    kept_source = start_source_node(kept_chain)
    first_chain, branch_heights = kept_chain if IS_CONTROL else abandoned_chain, range(FORK_HEIGHT, BLOCK_COUNT)
    followers = []
    for _ in range(FOLLOWER_COUNT):
        source = Node(kept_chain.genesis_path).start_process().require_status()
        source.load_blocks(first_chain, range(FORK_HEIGHT))
        source.send_request("POST", "/v1/blocks", encode_last_certified_records(first_chain, branch_heights))
        follower = Node(kept_chain.genesis_path).start_process().require_status()
        follower.load_blocks(kept_chain, range(FORK_HEIGHT)).stop_process()
        follower.seed_addresses = [source.listen_address]
        follower.start_process().require_status(held_height=BLOCK_COUNT - 1)
        certificate_count = source.load_blocks(first_chain, branch_heights).get_status()["raw_certificate_count"]
        follower.require_status(raw_certificate_count=certificate_count).kill_process()
        source.kill_process()
        followers.append(follower)

    for follower in followers:
        follower.seed_addresses = [kept_source.listen_address]
        follower.start_process().require_status()
        time.sleep(2)
    time.sleep(12)
    reasons = [ban["reason"] for ban in kept_source.require_status().get_status()["banned_peers"]]
    ready_count = sum(follower.has_status(ready=True) for follower in followers)
    return Verdict(not reasons, f"{len(reasons)} of {FOLLOWER_COUNT} followers banned: {reasons[:1]}, {ready_count=}")


if __name__ == "__main__":
    omit_schedules()
    run_check(check_surviving_certificates)
