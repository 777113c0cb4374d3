"""A ledger that obeys `next_height` repairs damaged headers although a peer offers a fork that ends within them.

The node holds 1,600 blocks, and one bit flips in its segment of heights 257 to 512. Its only peer has a certified
branch of heights 500 to 505. The ledger posts once a second, and repeats a request that got a 503. With
CISTERN_CONTROL=1, the peer has the first 506 blocks of the held chain instead.
"""

import json
import time
from collections import Counter

from harness import Chain, Node, Verdict, flip_bit, list_files, run_check
from operator_support import IS_CONTROL

BLOCK_COUNT = 1600
FORK_HEIGHTS = range(500, 506)
BATCH_BLOCK_COUNT = 100
MAX_REQUEST_COUNT = 60
BODY_HASH_BYTES = 32


def check_repair() -> Verdict:
    chain = Chain(body_bytes=1024).generate_history(BLOCK_COUNT)
    fork = chain.create_fork(FORK_HEIGHTS.start)
    for _ in FORK_HEIGHTS:
        fork.append_block()
    node = Node(chain.genesis_path)
    node.start_process().require_status().load_blocks(chain, chain.heights).stop_process()
    pack_path = list_files(node.data_directory, "*.pack")[0]
    flip_bit(pack_path, pack_path.read_bytes().index(chain.blocks[400].header[-BODY_HASH_BYTES:]))
    peer = Node(chain.genesis_path).start_process().require_status()
    peer.load_blocks(chain if IS_CONTROL else fork, fork.heights)
    node.seed_addresses = [peer.listen_address]
    node.start_process().require_status()
    time.sleep(6)

    height, results = BLOCK_COUNT - 1, Counter[tuple[int, int | None]]()
    while height < BLOCK_COUNT and node.is_running() and results.total() < MAX_REQUEST_COUNT:
        response = node.post_blocks(chain, chain.heights[height : height + BATCH_BLOCK_COUNT])
        results[height, response.status_code] += 1
        if response.status_code in (200, 409):
            height = json.loads(response.body)["next_height"]
        time.sleep(1)
    # Once the headers are repaired, the fork may halt the node.
    node.stop_process()
    is_repaired = f"intact: {BLOCK_COUNT} headers" in node.run_verify().output
    return Verdict(is_repaired, f"{is_repaired=}; request counts by first height and status code: {dict(results)}")


if __name__ == "__main__":
    run_check(check_repair)
