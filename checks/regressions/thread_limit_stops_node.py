"""Nodes that can start no further thread store, serve, join and write their output, and then exit with code 0.

An idle time lets the pools of blocking threads shrink first. Requires root, and no concurrent run, which would share
the limit. With CISTERN_CONTROL=1 there is no limit.
"""

import os
import shutil
import time
from pathlib import Path

from harness import Chain, Node, Verdict, get_binary_path, run_check, run_tool, wait_until
from operator_support import IS_CONTROL

FIRST_USER_ID = 61_200
MAX_THREAD_COUNT = 6
IDLE_TIME_S = 45
TIMEOUT_S = 40
BINARY_PATH = "/run/cistern"


class LimitedNode(Node):
    """`RLIMIT_NPROC` counts the threads of one user, and does not apply to root."""

    user_id = FIRST_USER_ID

    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        limit = [] if IS_CONTROL else ["prlimit", f"--nproc={MAX_THREAD_COUNT}"]
        user = ["setpriv", f"--reuid={self.user_id}", f"--regid={self.user_id}", "--clear-groups"]
        return [*limit, *user, BINARY_PATH, *super().build_command(subcommand, *arguments)[1:]]


def check_thread_limit() -> Verdict:
    os.umask(0)
    run_tool("mount", "-t", "tmpfs", "tmpfs", "/run")
    shutil.copy(get_binary_path(), BINARY_PATH)
    Path().chmod(0o777)
    chain = Chain(body_bytes=1 << 18, epoch_bytes=8 << 20).generate_history(200)
    expected_bytes = chain.write_records(Path("expected.blocks"), chain.heights).read_bytes()
    source = LimitedNode(chain.genesis_path).start_process().require_status()
    time.sleep(IDLE_TIME_S)
    status_code = source.send_request("POST", "/v1/blocks", expected_bytes).status_code
    # The joiner verifies this prefix with a parallel iterator.
    output_path = chain.write_records(Path("output.blocks"), range(100))
    is_complete, exit_codes = True, []
    joiner = LimitedNode(chain.genesis_path, [source.listen_address])
    joiner.user_id += 1
    for _ in range(2):
        joiner.start_process("--output", output_path, "--from-height", 0)
        is_complete &= wait_until(
            lambda: joiner.has_status(ready=True) and output_path.read_bytes() == expected_bytes, TIMEOUT_S
        )
        exit_codes.append(joiner.stop_process())
    exit_codes.append(source.stop_process())
    is_correct = status_code == 200 and is_complete and exit_codes == [0, 0, 0]
    last_lines = [node.read_log().splitlines()[-1:] for node in (source, joiner)]
    return Verdict(is_correct, f"{status_code=}, {is_complete=}, {exit_codes=}, {last_lines=}")


if __name__ == "__main__":
    run_check(check_thread_limit)
