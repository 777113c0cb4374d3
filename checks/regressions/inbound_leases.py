"""A full seed evicts at most one peer a second for a crowd, and every node of the crowd still gets the chain.

The seed has 25 inbound slots, and is the only address that the crowd knows. With CISTERN_CONTROL=1, the crowd runs
6f1e2f3, which a seed always admits, so the check must fail. That requires its binary directory in
CISTERN_RELEASED_BINARIES.
"""

import os
import re
import threading
import time
from pathlib import Path

from durability_support import IS_CONTROL, wait_for_nodes
from harness import Chain, CustomCommandNode, Node, Verdict, run_check, use_tmpfs

MAX_CONNECTION_COUNT, SLOT_COUNT = 64, 25
CROWD_COUNT = 90
# It is shorter than a lease.
WINDOW_S = 20


@use_tmpfs()
def check_inbound_leases() -> Verdict:
    chain = Chain().generate_history(20)
    seed = Node(chain.genesis_path).start_process("-v", "--max-connections", MAX_CONNECTION_COUNT).require_status()
    seed.load_blocks(chain, chain.heights).require_status(ready=True)
    command = [str(Path(os.environ["CISTERN_RELEASED_BINARIES"], "cistern"))] if IS_CONTROL else []
    crowd = [CustomCommandNode(chain.genesis_path, [seed.listen_address]) for _ in range(CROWD_COUNT)]
    started_at = time.monotonic()
    threading.Thread(target=lambda: [node.set_base_command(*command).start_process() for node in crowd]).start()
    admitted_keys: set[str] = set()
    while time.monotonic() < started_at + WINDOW_S:
        admitted_keys.update(re.findall(r"[0-9a-f]{64}", seed.send_request("GET", "/v1/peers").body.decode()))
        time.sleep(0.02)
    log, elapsed_s = seed.read_log(), time.monotonic() - started_at
    # The limit on handshakes closes connections with the same reason, before their peers are admitted.
    evicted_keys = re.findall(r"key=([0-9a-f]+).*evicted at the inbound", log)
    eviction_count = sum(any(key.startswith(prefix) for key in admitted_keys) for prefix in set(evicted_keys))
    refusal_count = log.count("no inbound slot is free")
    has_joined = wait_for_nodes(crowd, lambda status: status["held_height"] == chain.heights[-1], 60)
    status = seed.get_status()
    inbound_count = status["connected_peer_count"] - status["outbound_peer_count"]
    is_correct = has_joined and refusal_count > 0 and eviction_count <= elapsed_s + 1 and inbound_count <= SLOT_COUNT
    return Verdict(
        is_correct, f"{eviction_count=} and {refusal_count=} in {elapsed_s:.0f} s, {has_joined=}, {inbound_count=}"
    )


if __name__ == "__main__":
    run_check(check_inbound_leases)
