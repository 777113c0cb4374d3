"""A halt of release 0.2.0 stays a halt, and a fork that it has cleared becomes a pin, which outlives the evidence.

Requires CISTERN_RELEASED_BINARIES, the binary directory of commit 6f1e2f3.
"""

import os

from harness import CustomCommandNode, Verdict, require_condition, run_check, run_tool, wait_for_exit
from rotating_support import RotatingNetwork, post_records

FORK_HEIGHT, CLEARED_HEIGHT = 50, 59


def check_upgraded_forks() -> Verdict:
    network, results = RotatingNetwork(), []
    held_records, abandoned_records = (network.encode_branch(name, FORK_HEIGHT, {}) for name in ("held", "abandoned"))
    for is_cleared in (False, True):
        node = CustomCommandNode(network.genesis_path)
        node.set_base_command(os.environ["CISTERN_RELEASED_BINARIES"] + "/cistern").start_process().require_status()
        require_condition(post_records(node, held_records) == 200, "POST /v1/blocks did not return 200")
        post_records(node, abandoned_records[: CLEARED_HEIGHT + 1])
        require_condition(wait_for_exit(node.process, 30) == 1, "the fork did not halt the node")
        if not is_cleared:
            results.append(wait_for_exit(node.set_base_command().start_process().process, 30))
        run_tool(*node.build_command("clear-fork"))
        node.set_base_command().start_process().require_status().stop_process()
        for path in node.data_directory.glob("fork-evidence.[0-9]*"):
            path.unlink()
        results.append(post_records(node.start_process().require_status(), abandoned_records))
    return Verdict(results == [2, 400, 400], f"the exit code of the halted node, and the two status codes: {results}")


if __name__ == "__main__":
    run_check(check_upgraded_forks)
