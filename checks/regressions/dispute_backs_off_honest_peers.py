"""One stolen manifest key of three can do nothing (P57), and a node that is fed follows the tip (P3, P120).

A fed node has two keys, and a node follows it at two blocks per second. A peer with the third key supplies one page
with an entry that no other key has signed, and leaves. The follower must not lag by over 20 blocks. The control has no
such peer.
"""

import time

from harness import Chain, Node, Verdict, require_condition, run_long_check, use_tmpfs
from mock_peer import close_peers, connect_peers, start_block_producer, start_task
from volunteer_support import (
    IS_CONTROL,
    MANIFEST_TOPIC,
    StatementSource,
    generate_key,
    require_nodes,
    sign_statement,
    write_genesis,
)

EPOCH_COUNT = 2
BLOCKS_PER_EPOCH = 256
FOLLOWER_COUNT = 1
MAX_LAG = 20
FALSE_INDEX = 200
OBSERVATION_TIME_S = 60


@use_tmpfs()
def check_followers() -> Verdict:
    chain = Chain(block_interval_ms=500, body_bytes=1 << 17, epoch_bytes=BLOCKS_PER_EPOCH << 17)
    chain.generate_history(BLOCKS_PER_EPOCH * EPOCH_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key(f"{index}.key") for index in range(3)])
    seed = Node(genesis_path).start_process("--manifest-key", "0.key", "--manifest-key", "1.key").require_status()
    start_block_producer(chain, seed.load_blocks(chain, chain.heights))
    followers = [Node(genesis_path, [seed.listen_address]).start_process() for _ in range(FOLLOWER_COUNT)]
    require_nodes(followers, 60, ready=True, manifest_epoch_count=EPOCH_COUNT, unsaved_epoch_count=EPOCH_COUNT)

    if not IS_CONTROL:
        statement = sign_statement(chain, "2.key", MANIFEST_TOPIC, 0, {FALSE_INDEX: bytes(32)})
        liar = StatementSource("127.66.0.1", statement, MANIFEST_TOPIC, 0, [(FALSE_INDEX, FALSE_INDEX + 1)])
        start_task(connect_peers([liar], seed.listen_address)).result(10)
        time.sleep(1)
        start_task(close_peers([liar])).result(10)
    lags, unready_count = [], 0
    for _ in range(OBSERVATION_TIME_S):
        time.sleep(1)
        tip_height = seed.get_status()["held_height"]
        statuses = [node.get_status() for node in followers]
        require_condition(all(statuses), "a follower has no status")
        lags.append(max(tip_height - status["held_height"] for status in statuses))
        unready_count += not all(status["ready"] for status in statuses)
    return Verdict(max(lags) <= MAX_LAG and not unready_count, f"{unready_count=}, {lags=}")


if __name__ == "__main__":
    run_long_check(check_followers)
