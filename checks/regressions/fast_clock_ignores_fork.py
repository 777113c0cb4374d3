"""A certified fork within the trusting period halts a node (docs/recovering.md), also if its clock is fast.

Validators certify two branches from height 90, and the held one hands over at height 95, four minutes ago. A node whose
clock is 15 days fast is posted the other branch, while three peers with correct clocks are connected. It must halt, at
the latest after a restart with the correct time. Control: its clock is 13 days fast.
"""

from fault_support import IS_CONTROL, build_clock_environment
from harness import Node, Verdict, require_condition, run_check, wait_until
from rotating_support import RotatingNetwork, is_halted, post_records

FORK_HEIGHT, HANDOVER_HEIGHT = 90, 95
CLOCK_OFFSET_S = (13 if IS_CONTROL else 15) * 86_400
PEER_COUNT = 3
HALT_TIMEOUT_S = 10


def check_halt() -> Verdict:
    network = RotatingNetwork()
    held_records = network.encode_branch("held", FORK_HEIGHT, {HANDOVER_HEIGHT: "next"})
    other_records = network.encode_branch("other", FORK_HEIGHT, {})
    peers = [network.start_node(held_records) for _ in range(PEER_COUNT)]
    node = Node(network.genesis_path, [peer.listen_address for peer in peers])
    node.start_process(environment=build_clock_environment(CLOCK_OFFSET_S))
    node.require_status(header_height=len(held_records) - 1)
    is_skew_known = wait_until(lambda: "ahead of the peers' median" in node.format_status("not_ready_reason"), 20)
    require_condition(is_skew_known, "the node does not report its clock as fast")

    status_code = post_records(node, other_records[FORK_HEIGHT:])
    if wait_until(lambda: is_halted(node), HALT_TIMEOUT_S):
        return Verdict(True, f"the POST returned {status_code}, and the node halted")
    node.stop_process()
    node.start_process()
    wait_until(lambda: is_halted(node) or node.has_status(ready=True), HALT_TIMEOUT_S)
    evidence_names = sorted(path.name for path in node.data_directory.glob("fork-evidence*"))
    status = node.format_status("ready", "local_error")
    return Verdict(
        is_halted(node), f"the POST returned {status_code}; with a correct clock: {status}, {evidence_names}"
    )


if __name__ == "__main__":
    run_check(check_halt)
