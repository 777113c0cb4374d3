"""`node --output` continues a complete file of `rebuild`, although most of its seeds were retired in between.

The two remaining seeds hold every block and certificate. With CISTERN_CONTROL=1, two seeds are retired, not three.
"""

from pathlib import Path

from client_support import IS_CONTROL
from fault_support import generate_sparse_history
from harness import Chain, Node, Verdict, run_check, start_network, wait_until

SEED_COUNT = 5
RETIRED_SEED_COUNT = 2 if IS_CONTROL else 3
RECOVERY_TIMEOUT_S = 100


def check_follower() -> Verdict:
    chain = generate_sparse_history(Chain(body_bytes=1024), 201, 10)
    seeds = [Node(chain.genesis_path) for _ in range(SEED_COUNT)]
    start_network(seeds)
    for seed in seeds:
        seed.load_blocks(chain, chain.heights)
    output_path = Path("output")
    follower = Node(chain.genesis_path, [seed.listen_address for seed in seeds])
    follower.require_rebuild("--output", output_path)
    for seed in seeds[-RETIRED_SEED_COUNT:]:
        seed.stop_process()
    follower.start_process("--output", output_path).require_status(held_height=200)
    is_ready = wait_until(lambda: follower.has_status(ready=True, delivered_height=200), RECOVERY_TIMEOUT_S)
    status = follower.format_status("delivered_height", "held_height", "unavailable_height", "connected_peer_count")
    return Verdict(is_ready and output_path.read_bytes() == chain.encode_records(chain.heights), status)


if __name__ == "__main__":
    run_check(check_follower)
