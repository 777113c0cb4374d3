"""`cometbft feed` posts all blocks under a limit of 5 threads, with which a node runs.

Requires root. With CISTERN_CONTROL=1 there is no limit.
"""

import os
import shutil
from pathlib import Path

from connector_support import CometChain, MockSource, start_rpc_node
from harness import Verdict, get_binary_path, run_check, run_tool
from operator_support import IS_CONTROL

USER_ID = 61_310
BINARY_PATH = "/run/cistern"
BLOCK_COUNT = 100


class LimitedSource(MockSource):
    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        limit = ["prlimit", "--nproc=5"] if subcommand == "feed" and not IS_CONTROL else []
        user = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
        return [*limit, *user, BINARY_PATH, *super().build_command(subcommand, *arguments)[1:]]


def check_feed() -> Verdict:
    os.umask(0)
    run_tool("mount", "-t", "tmpfs", "tmpfs", "/run")
    shutil.copy(get_binary_path(), BINARY_PATH)
    Path().chmod(0o777)
    chain = CometChain(dict.fromkeys(range(4), 10), tip_index=BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block([bytes(20_000)])
    source = LimitedSource(chain)
    result = source.feed_node(start_rpc_node(source.write_genesis()), 30)
    return Verdict(result.exit_code == 0, f"exit_code={result.exit_code}, output={result.output[-300:]!r}")


if __name__ == "__main__":
    run_check(check_feed)
