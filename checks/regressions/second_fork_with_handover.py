"""After `clear-fork`, a third branch that the current validators certified far beyond the cleared height halts a node.

That branch descends from the pin, and hands over near its end. With CISTERN_CONTROL=1, it has no handover.
"""

from fault_support import IS_CONTROL
from harness import Verdict, run_check, wait_until
from rotating_support import RotatingNetwork, is_halted, post_records, restart_with_seed

FIRST_FORK_HEIGHT, CLEARED_HEIGHT, SECOND_FORK_HEIGHT, HANDOVER_HEIGHT = 50, 59, 55, 90
HALT_TIMEOUT_S = 20


def check_second_fork_with_handover() -> Verdict:
    network = RotatingNetwork()
    held_records = network.encode_branch("held", SECOND_FORK_HEIGHT, {})
    abandoned_records = network.encode_branch("abandoned", FIRST_FORK_HEIGHT, {})[: CLEARED_HEIGHT + 1]
    third_records = network.encode_branch("third", SECOND_FORK_HEIGHT, {} if IS_CONTROL else {HANDOVER_HEIGHT: "W"})
    nodes = {source: network.start_cleared_node(held_records, abandoned_records) for source in ("peer", "POST")}
    restart_with_seed(nodes["peer"], network.start_node(third_records))
    post_records(nodes["POST"], third_records)

    is_correct = wait_until(lambda: all(map(is_halted, nodes.values())), HALT_TIMEOUT_S)
    states = [
        f"{source}: " + ("halted" if is_halted(node) else node.format_status("ready", "banned_peer_count"))
        for source, node in nodes.items()
    ]
    return Verdict(is_correct, "; ".join(states))


if __name__ == "__main__":
    run_check(check_second_fork_with_handover)
