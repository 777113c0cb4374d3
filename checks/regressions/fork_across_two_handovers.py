"""A node halts on a branch of which its current validators certified headers, although retired ones began that branch.

Both branches hand over from V to W, and the other one then from W to X. With CISTERN_CONTROL=1, it stays with W.
"""

from fault_support import IS_CONTROL
from harness import Verdict, run_check, wait_until
from rotating_support import RotatingNetwork, is_halted, post_records, restart_with_seed

FORK_HEIGHT, FIRST_HANDOVER_HEIGHT, SECOND_HANDOVER_HEIGHT = 40, 53, 95
HALT_TIMEOUT_S = 20


def check_fork_across_two_handovers() -> Verdict:
    network = RotatingNetwork()
    handovers = {FIRST_HANDOVER_HEIGHT: "W"}
    held_records = network.encode_branch("held", FORK_HEIGHT, handovers)
    other_handovers = handovers if IS_CONTROL else handovers | {SECOND_HANDOVER_HEIGHT: "X"}
    other_records = network.encode_branch("other", FORK_HEIGHT, other_handovers)
    nodes = {"peer": network.start_node(held_records), "POST": network.start_node(held_records)}
    restart_with_seed(nodes["peer"], network.start_node(other_records))
    post_records(nodes["POST"], other_records)

    is_correct = wait_until(lambda: all(map(is_halted, nodes.values())), HALT_TIMEOUT_S)
    states = [
        f"{source}: " + ("halted" if is_halted(node) else node.format_status("ready", "banned_peer_count"))
        for source, node in nodes.items()
    ]
    return Verdict(is_correct, "; ".join(states))


if __name__ == "__main__":
    run_check(check_fork_across_two_handovers)
