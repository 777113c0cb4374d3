"""A host that claims certificates and supplies none delays an output for 25 s in ten minutes, and no longer.

Every third block of a live chain has a certificate. The ledger also posts one late certificate of a recent block to
an honest node in each `LATE_INTERVAL_BLOCK_COUNT` blocks. One inbound connection announces a high certificate weight,
and refuses every request. CISTERN_CONTROL=1 omits the late certificates, and CISTERN_CONTROL=2 the lying host.
"""

import os
import threading
import time
from pathlib import Path

from client_support import VariableChain
from harness import Node, Verdict, require_condition, run_long_check, start_network, use_tmpfs
from liar_support import WeightClaimant
from mock_peer import start_task

CONTROL = os.environ.get("CISTERN_CONTROL")
HONEST_PEER_COUNT = 6
BODY_BYTES = 1000
HISTORY_BLOCK_COUNT = 30
BATCH_BLOCK_COUNT = 3
LATE_INTERVAL_BLOCK_COUNT = 12
OBSERVATION_S = 110
MAX_STALL_S = 60


def produce_blocks(chain: VariableChain, node: Node) -> None:
    while True:
        time.sleep(max(0, chain.blocks[-1].timestamp_ms / 1000 + BATCH_BLOCK_COUNT - time.time()))
        for index in range(BATCH_BLOCK_COUNT):
            chain.append_block(BODY_BYTES, is_certified=index == BATCH_BLOCK_COUNT - 1)
        chain.post_records(node, chain.heights[-BATCH_BLOCK_COUNT:])
        if CONTROL != "1" and len(chain.blocks) % LATE_INTERVAL_BLOCK_COUNT == 0:
            time.sleep(1)
            chain.blocks[-2].certificate = chain.sign_block(chain.blocks[-2])
            chain.post_records(node, chain.heights[-2:-1])


def check_bounded_stall() -> Verdict:
    with use_tmpfs():
        chain = VariableChain(block_interval_ms=1000, max_block_bytes=BODY_BYTES)
        chain.future_certificate_interval = 256
        peers = [Node(chain.genesis_path) for _ in range(HONEST_PEER_COUNT)]
        seed_addresses = start_network(peers)
        start_time_ms = chain.compute_start_time_ms(HISTORY_BLOCK_COUNT)
        for _ in range(HISTORY_BLOCK_COUNT):
            chain.append_block(BODY_BYTES, start_time_ms)
        chain.post_records(peers[0], chain.heights)
        threading.Thread(target=produce_blocks, args=(chain, peers[0]), daemon=True).start()
        follower = Node(chain.genesis_path, seed_addresses).start_process("--output", Path("chain.blocks"))
        follower.require_status(60, ready=True, history_verified=True)
        if CONTROL != "2":
            start_task(WeightClaimant("127.66.0.1").connect(follower.listen_address)).result(10)

        end_time, delivery_time = time.monotonic() + OBSERVATION_S, time.monotonic()
        delivered_height, max_stall_s = None, 0.0
        while time.monotonic() < end_time:
            status = follower.get_status()
            require_condition(status, "the follower does not answer")
            if status["delivered_height"] != delivered_height:
                delivered_height, delivery_time = status["delivered_height"], time.monotonic()
            max_stall_s = max(max_stall_s, time.monotonic() - delivery_time)
            time.sleep(0.5)
        fields = follower.format_status("ready", "delivered_height", "header_height", "unavailable_height")
        return Verdict(max_stall_s <= MAX_STALL_S, f"the output stalled for {max_stall_s:.0f} s; {fields}")


if __name__ == "__main__":
    run_long_check(check_bounded_stall)
