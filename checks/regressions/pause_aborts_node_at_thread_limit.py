"""A node that can start no thread survives a pause of 35 s, and then accepts blocks.

`RLIMIT_NPROC` falls below its thread count after the start, as if other processes had taken every free id. Requires
root. With CISTERN_CONTROL=1 the node is not paused.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from harness import Chain, Node, Verdict, get_binary_path, run_check, run_tool
from operator_support import IS_CONTROL

USER_ID = 61_300
USER_COMMAND = ("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups")
BINARY_PATH = "/run/cistern"
PAUSE_TIME_S = 35
NODE_COUNT = 3


class UnprivilegedNode(Node):
    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        return [*USER_COMMAND, BINARY_PATH, *super().build_command(subcommand, *arguments)[1:]]


def check_pause() -> Verdict:
    os.umask(0)
    run_tool("mount", "-t", "tmpfs", "tmpfs", "/run")
    shutil.copy(get_binary_path(), BINARY_PATH)
    Path().chmod(0o777)
    chain = Chain().generate_history(20)
    nodes = [UnprivilegedNode(chain.genesis_path).start_process().require_status() for _ in range(NODE_COUNT)]
    for node in nodes:
        node.load_blocks(chain, range(10))
        run_tool(*USER_COMMAND, "prlimit", f"--pid={node.process.pid}", "--nproc=1")
        if not IS_CONTROL:
            node.process.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_TIME_S)
    for node in nodes:
        node.process.send_signal(signal.SIGCONT)
    time.sleep(2)
    status_codes = [node.post_blocks(chain, range(10, 20), 10).status_code for node in nodes]
    exit_codes = [node.stop_process() for node in nodes]
    errors = {line for node in nodes for line in node.read_log().splitlines() if "can't spawn" in line}
    is_correct = set(status_codes) == {200} and set(exit_codes) == {0}
    return Verdict(is_correct, f"{status_codes=}, {exit_codes=}, {errors=}")


if __name__ == "__main__":
    run_check(check_pause)
