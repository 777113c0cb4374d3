"""A node with `--output` becomes ready, and a `rebuild` ends, on a chain that is certified once in 24 blocks.

The ledger posts each run of 24 blocks as soon as its last block is certified. No node fails or lies. With
CISTERN_CONTROL=1 the runs have 20 blocks.
"""

import threading
import time
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, start_network, wait_for_exit, wait_until

PEER_COUNT = 4
BLOCK_INTERVAL_MS = 500
BATCH_BLOCK_COUNT = 20 if IS_CONTROL else 24
STALE_TIP_S = 8.5  # Over 15 block intervals, so that the rebuild needs the next batch.
OBSERVATION_S = 75


def produce_batches(chain: Chain, node: Node, posted_event: threading.Event) -> None:
    while True:
        time.sleep(max(0, (chain.blocks[-1].timestamp_ms + BATCH_BLOCK_COUNT * BLOCK_INTERVAL_MS) / 1000 - time.time()))
        for index in range(BATCH_BLOCK_COUNT):
            chain.append_block(is_certified=index == BATCH_BLOCK_COUNT - 1 or len(chain.blocks) % 256 == 0)
        node.load_blocks(chain, chain.heights[-BATCH_BLOCK_COUNT:])
        posted_event.set()


def check_regular_batches() -> Verdict:
    chain = Chain(block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=1024).generate_history(5)
    chain.future_certificate_interval = 256
    peers = [Node(chain.genesis_path) for _ in range(PEER_COUNT)]
    seed_addresses = start_network(peers)
    peers[0].load_blocks(chain, chain.heights)
    follower = Node(chain.genesis_path, seed_addresses).start_process("--output", "follower.blocks")
    follower.require_status(ready=True)
    posted_event = threading.Event()
    threading.Thread(target=produce_batches, args=(chain, peers[0], posted_event), daemon=True).start()
    posted_event.wait(30)
    time.sleep(STALE_TIP_S)

    joiner = Node(chain.genesis_path, seed_addresses)
    joiner.start_process("--output", Path("joiner.blocks"), "--timeout-s", OBSERVATION_S, subcommand="rebuild")
    was_ready = wait_until(lambda: follower.has_status(ready=True), OBSERVATION_S)
    exit_code = wait_for_exit(joiner.process, OBSERVATION_S)
    reason = follower.format_status("not_ready_reason")
    return Verdict(was_ready and exit_code == 0, f"rebuild {exit_code=}; follower {was_ready=}, {reason}")


if __name__ == "__main__":
    run_check(check_regular_batches)
