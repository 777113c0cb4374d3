"""A default drain ends in a small network whose earlier nodes were retired as docs/retiring.md says (P21).

Four nodes hold every block. Three further ones have each been drained and stopped, as in a replacement of machines.
With CISTERN_CONTROL=1 those three never ran.
"""

from harness import Chain, Node, Verdict, require_condition, run_check, use_tmpfs
from maintenance_support import IS_CONTROL, run_drain

LIVE_PEER_COUNT = RETIRED_PEER_COUNT = 3
DRAIN_TIMEOUT_S = 60


@use_tmpfs()
def check_drain() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=20_000).generate_history(50)
    seed = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights)

    def start_peer() -> Node:
        return Node(chain.genesis_path, [seed.listen_address]).start_process().require_status(ready=True)

    for _ in range(0 if IS_CONTROL else RETIRED_PEER_COUNT):
        retired_node = start_peer()
        seed.require_status(connected_peer_count=1)
        result = run_drain(retired_node, [seed], 20)
        require_condition(result.exit_code == 0, f"drain to the seed: {result}")
        retired_node.stop_process()
    for _ in range(LIVE_PEER_COUNT):
        start_peer()
    result = run_drain(seed, [], DRAIN_TIMEOUT_S)
    return Verdict(result.exit_code == 0, f"exit_code={result.exit_code}, {result.output.splitlines()[-1]}")


if __name__ == "__main__":
    run_check(check_drain)
