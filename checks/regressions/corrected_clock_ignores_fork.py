"""A fork that a fast clock took for one of retired validators halts the node once that clock is corrected.

As in `fast_clock_ignores_fork`, the clock is 15 days fast at the POST of the other branch. It then steps back while the
node runs. Control: the node also restarts.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL, build_clock_environment
from harness import Node, Verdict, require_condition, run_check, wait_until
from rotating_support import RotatingNetwork, is_halted, post_records

FORK_HEIGHT, HANDOVER_HEIGHT = 90, 95
CLOCK_OFFSET_S = 15 * 86_400
FAST_TIME_S = 3
HALT_TIMEOUT_S = 10


def check_halt() -> Verdict:
    network = RotatingNetwork()
    held_records = network.encode_branch("held", FORK_HEIGHT, {HANDOVER_HEIGHT: "next"})
    other_records = network.encode_branch("other", FORK_HEIGHT, {})
    offset_path = Path("clock-offset").resolve()
    offset_path.write_text(f"{CLOCK_OFFSET_S:+d}")
    environment = build_clock_environment(0) | {"FAKETIME_TIMESTAMP_FILE": str(offset_path), "FAKETIME_NO_CACHE": "1"}
    del environment["FAKETIME"]
    node = Node(network.genesis_path).start_process(environment=environment).require_status()
    require_condition(post_records(node, held_records) == 200, "the POST of the held branch did not return 200")
    post_records(node, other_records[FORK_HEIGHT:])
    time.sleep(FAST_TIME_S)
    is_retired = (node.data_directory / "fork-evidence.retired").exists() and not is_halted(node)
    require_condition(is_retired, "the node did not take the validators for retired")

    new_path = Path("new-clock-offset")
    new_path.write_text("+0")
    new_path.replace(offset_path)
    if IS_CONTROL:
        node.stop_process()
        node.start_process()
    has_halted = wait_until(lambda: is_halted(node), HALT_TIMEOUT_S)
    return Verdict(has_halted, f"{has_halted=}, last line: {node.read_log().splitlines()[-1]}")


if __name__ == "__main__":
    run_check(check_halt)
