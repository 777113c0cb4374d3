"""A newcomer that has verified two certified branches does not exit 0, although each branch has handed over.

With CISTERN_CONTROL=1, neither branch has a handover.
"""

from fault_support import IS_CONTROL
from harness import ERROR_EXIT_CODES, Node, Verdict, require_condition, run_check
from rotating_support import RotatingNetwork

FORK_HEIGHT, HANDOVER_HEIGHT = 50, 53


def check_rebuild_beside_retired_fork() -> Verdict:
    network = RotatingNetwork()
    seeds = [
        network.start_node(network.encode_branch(name, FORK_HEIGHT, {} if IS_CONTROL else {HANDOVER_HEIGHT: name}))
        for name in ("left", "right")
    ]
    newcomer = Node(network.genesis_path, [seed.listen_address for seed in seeds])
    result = newcomer.run_rebuild("--output", "chain.blocks", timeout_s=60)
    evidence_names = {path.name for path in newcomer.data_directory.glob("fork-evidence*")} - {"fork-evidence.reserve"}
    require_condition(evidence_names, f"the newcomer did not see both branches: {result}")
    return Verdict(result.exit_code in ERROR_EXIT_CODES, f"exit_code={result.exit_code}, {evidence_names=}")


if __name__ == "__main__":
    run_check(check_rebuild_beside_retired_fork)
