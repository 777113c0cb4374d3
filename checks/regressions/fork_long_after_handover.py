"""Two branches that the same validators certified halt their nodes, although they meet 46 blocks after their handovers.

With CISTERN_CONTROL=1, neither branch has a handover.
"""

from fault_support import IS_CONTROL
from harness import Verdict, run_check, wait_until
from rotating_support import RotatingNetwork, is_halted, restart_with_seed

FORK_HEIGHT, HANDOVER_HEIGHT = 50, 53
HALT_TIMEOUT_S = 30


def check_fork_long_after_handover() -> Verdict:
    network = RotatingNetwork()
    nodes = [
        network.start_node(network.encode_branch(name, FORK_HEIGHT, {} if IS_CONTROL else {HANDOVER_HEIGHT: name}))
        for name in ("left", "right")
    ]
    restart_with_seed(*nodes)
    are_halted = wait_until(lambda: all(map(is_halted, nodes)), HALT_TIMEOUT_S)
    return Verdict(are_halted, f"{are_halted=}")


if __name__ == "__main__":
    run_check(check_fork_long_after_handover)
