"""After `clear-fork`, a third branch that ends among the abandoned headers which the node had received halts it.

It leaves the held chain just above the pin. With CISTERN_CONTROL=1, it reaches the cleared height.
"""

from fault_support import IS_CONTROL
from harness import Verdict, run_check, wait_until
from rotating_support import RotatingNetwork, is_halted, restart_with_seed

FORK_HEIGHT, CLEARED_HEIGHT = 50, 59
THIRD_TIP_HEIGHT = CLEARED_HEIGHT if IS_CONTROL else 55
HALT_TIMEOUT_S = 20


def check_third_branch() -> Verdict:
    network = RotatingNetwork()
    held_records, abandoned_records, third_records = (
        network.encode_branch(name, height, {})
        for name, height in (("held", FORK_HEIGHT + 1), ("abandoned", FORK_HEIGHT), ("third", FORK_HEIGHT + 1))
    )
    node = network.start_cleared_node(held_records, abandoned_records[: CLEARED_HEIGHT + 1])
    restart_with_seed(node, network.start_node(third_records[: THIRD_TIP_HEIGHT + 1]))
    has_halted = wait_until(lambda: is_halted(node), HALT_TIMEOUT_S)
    return Verdict(has_halted, f"{has_halted=}")


if __name__ == "__main__":
    run_check(check_third_branch)
