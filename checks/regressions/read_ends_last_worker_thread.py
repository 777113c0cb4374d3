"""A node that can start no thread still serves and stores blocks after a read (P28, P74).

`RLIMIT_NPROC` falls below its thread count after the start, as if other processes had taken every free id. Requires
root. With CISTERN_CONTROL=1 no block is read before the POST.
"""

import os
import shutil
from pathlib import Path

from harness import Chain, Node, Verdict, get_binary_path, run_check, run_tool
from operator_support import IS_CONTROL

USER_ID = 61_750
USER_COMMAND = ("setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups")
BINARY_PATH = "/run/cistern"
READ_COUNT, TIMEOUT_S = 0 if IS_CONTROL else 10, 15


class UnprivilegedNode(Node):
    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        return [*USER_COMMAND, BINARY_PATH, *super().build_command(subcommand, *arguments)[1:]]


def check_reads() -> Verdict:
    os.umask(0)
    run_tool("mount", "-t", "tmpfs", "tmpfs", "/run")
    shutil.copy(get_binary_path(), BINARY_PATH)
    Path().chmod(0o777)
    chain = Chain().generate_history(20)
    node = UnprivilegedNode(chain.genesis_path).start_process().require_status().load_blocks(chain, range(10))
    run_tool(*USER_COMMAND, "prlimit", f"--pid={node.process.pid}", "--nproc=1")
    status_codes = []
    while len(status_codes) < READ_COUNT and None not in status_codes:
        status_codes.append(node.send_request("GET", "/v1/blocks/1", timeout_s=TIMEOUT_S).status_code)
    status_codes.append(node.post_blocks(chain, range(10, 20), TIMEOUT_S).status_code)
    status = node.format_status("ready", "local_error")
    return Verdict(set(status_codes) == {200}, f"{status_codes=}, {status}, exit_code={node.stop_process()}")


if __name__ == "__main__":
    run_check(check_reads)
