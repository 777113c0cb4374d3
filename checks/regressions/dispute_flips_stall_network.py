"""One stolen manifest key of three can do nothing, and one signer may be down (P57).

A fed node has key 0, key 1 is down, and `FOLLOWER_COUNT` nodes follow at two blocks per second. A peer with key 2 signs
a new generation twice a second, with and without the true entries in turn. No follower may lag by over 20 blocks. The
control's statements all have the true entries.
"""

import time

from harness import Chain, Node, Verdict, require_condition, run_long_check, use_tmpfs, wait_until
from mock_peer import close_peers, connect_peers, start_block_producer, start_task
from stolen_key_evicts_superseded import fetch_digests
from volunteer_support import (
    IS_CONTROL,
    MANIFEST_TOPIC,
    StatementSource,
    generate_key,
    require_nodes,
    sign_statement,
    write_genesis,
)

BLOCKS_PER_EPOCH = 256
FOLLOWER_COUNT = 7
MAX_LAG = 20
GENERATION_COUNT = 200


@use_tmpfs()
def check_followers() -> Verdict:
    chain = Chain(block_interval_ms=500, body_bytes=1 << 17, epoch_bytes=BLOCKS_PER_EPOCH << 17)
    chain.generate_history(BLOCKS_PER_EPOCH + 1)
    keys = [generate_key(f"{index}.key") for index in range(3)]
    genesis_path = write_genesis(chain, "keys.toml", keys)
    seed = Node(genesis_path).start_process("--manifest-key", "0.key").require_status()
    start_block_producer(chain, seed.load_blocks(chain, chain.heights))
    followers = [Node(genesis_path, [seed.listen_address]).start_process() for _ in range(FOLLOWER_COUNT)]
    require_nodes(followers, 60, ready=True, unsaved_epoch_count=1)
    require_condition(wait_until(lambda: "signed the manifest" in seed.read_log(), 30), "key 0 did not sign")
    true_digests = start_task(fetch_digests(seed, keys[0])).result(20)

    lags, unready_count = [], 0
    for generation in range(1, GENERATION_COUNT + 1):
        digests = true_digests if IS_CONTROL or generation % 2 else {}
        statement = sign_statement(chain, "2.key", MANIFEST_TOPIC, generation, digests)
        liar = StatementSource(
            f"127.{10 + generation}.0.1", statement, MANIFEST_TOPIC, generation, [(0, 1)] * len(digests)
        )
        start_task(connect_peers([liar], seed.listen_address)).result(10)
        time.sleep(0.5)
        start_task(close_peers([liar])).result(10)
        tip_height = seed.get_status()["held_height"]
        statuses = [node.get_status() for node in followers]
        require_condition(all(statuses), "a follower has no status")
        lags.append(max(tip_height - status["held_height"] for status in statuses))
        unready_count += not all(status["ready"] for status in statuses)
    return Verdict(max(lags) <= MAX_LAG and not unready_count, f"{unready_count=} of {len(lags)}, {max(lags)=}")


if __name__ == "__main__":
    run_long_check(check_followers)
