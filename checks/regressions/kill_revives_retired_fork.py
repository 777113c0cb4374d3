"""Retired validators halt a node only for `trusting_period_s` (P47), also after a kill.

Validators handed over at HANDOVER_HEIGHT, and their trusting period has ended. A node that was offline since before
the handover fetches the later headers from a peer, and refuses a fork that the retired keys have signed. It is killed
before its periodic sync, and must start again. With CISTERN_CONTROL=1 it gets SIGTERM instead.
"""

from fault_support import IS_CONTROL
from harness import Verdict, require_condition, run_check, wait_until
from rotating_support import RotatingNetwork, is_halted, post_records, restart_with_seed

FORK_HEIGHT, OFFLINE_HEIGHT, HANDOVER_HEIGHT = 10, 20, 30
TRUSTING_PERIOD_S = 60


def check_start() -> Verdict:
    network = RotatingNetwork(TRUSTING_PERIOD_S)
    held_records = network.encode_branch("held", FORK_HEIGHT, {HANDOVER_HEIGHT: "next"})
    forged_records = network.encode_branch("forged", FORK_HEIGHT, {})
    peer, node = network.start_node(held_records), network.start_node(held_records[:OFFLINE_HEIGHT])
    restart_with_seed(node, peer)
    node.require_status(header_height=len(held_records) - 1)
    status_code = post_records(node, forged_records[FORK_HEIGHT:OFFLINE_HEIGHT])
    is_ignored = (node.data_directory / "fork-evidence.retired").exists() and not is_halted(node)
    require_condition(is_ignored, f"the node has not judged the validators retired: {status_code=}")
    if IS_CONTROL:
        node.stop_process()
    node.kill_process()
    node.start_process()
    wait_until(lambda: not node.is_running() or node.has_status(ready=True), 20)
    return Verdict(node.has_status(ready=True), f"{status_code=}, {is_halted(node)=}, {node.format_status('ready')}")


if __name__ == "__main__":
    run_check(check_start)
