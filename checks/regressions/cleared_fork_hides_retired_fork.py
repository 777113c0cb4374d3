"""A cleared branch raises no alert after a handover, and a new fork of the retired validators is recorded.

Their trusting period has ended. With CISTERN_CONTROL=1, no peer holds the cleared branch.
"""

from fault_support import IS_CONTROL
from harness import Verdict, require_condition, run_check, wait_until
from rotating_support import RotatingNetwork, post_records, restart_with_seed

FIRST_FORK_HEIGHT, CLEARED_HEIGHT, SECOND_FORK_HEIGHT, HANDOVER_HEIGHT = 50, 59, 65, 70
COMPARISON_TIMEOUT_S = 10


def check_cleared_fork_hides_retired_fork() -> Verdict:
    network = RotatingNetwork(trusting_period_s=600)
    held_records = network.encode_branch("held", SECOND_FORK_HEIGHT, {HANDOVER_HEIGHT: "W"})
    abandoned_records = network.encode_branch("abandoned", FIRST_FORK_HEIGHT, {})[: CLEARED_HEIGHT + 1]
    node = network.start_cleared_node(held_records[: CLEARED_HEIGHT + 1], abandoned_records)
    require_condition(post_records(node, held_records) == 200, "POST /v1/blocks did not return 200")
    evidence_path = node.data_directory / "fork-evidence.retired"
    if not IS_CONTROL:
        restart_with_seed(node, network.start_node(abandoned_records))
    has_false_alert = wait_until(evidence_path.exists, COMPARISON_TIMEOUT_S)

    post_records(node.require_status(), network.encode_branch("third", SECOND_FORK_HEIGHT, {}))
    texts = [node.read_log(), *(path.read_text() for path in node.data_directory.glob("fork-evidence.retired*"))]
    has_new_evidence = any(f"\nreceived {SECOND_FORK_HEIGHT} " in text for text in texts)
    return Verdict(has_new_evidence and not has_false_alert, f"{has_false_alert=}, {has_new_evidence=}")


if __name__ == "__main__":
    run_check(check_cleared_fork_hides_retired_fork)
