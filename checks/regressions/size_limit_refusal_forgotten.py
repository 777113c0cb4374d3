"""After one POST that a limit on file size refused, `local_error` lasts until the limit is lifted.

The disk has free space, as under a quota. With CISTERN_CONTROL=1, no limit is set, and no error is expected.
"""

import resource
import time

from harness import Chain, Node, Verdict, require_condition, run_check, wait_until
from operator_support import IS_CONTROL

OBSERVATION_S = 15


def limit_file_size(node: Node, byte_count: int) -> None:
    resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))


def check_refused_post() -> Verdict:
    chain = Chain().generate_history(100)
    node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights[:10])
    limit_file_size(node, resource.RLIM_INFINITY if IS_CONTROL else 1 << 20)
    status_code = node.post_blocks(chain, chain.heights[10:]).status_code
    require_condition(status_code == (200 if IS_CONTROL else 503), f"the POST returned {status_code}")
    time.sleep(OBSERVATION_S)
    error = node.get_status()["local_error"]
    limit_file_size(node, resource.RLIM_INFINITY)
    has_ended = wait_until(lambda: node.has_status(local_error=None), OBSERVATION_S)
    return Verdict((error is None) == IS_CONTROL and has_ended, f"{error=}, {has_ended=}")


if __name__ == "__main__":
    run_check(check_refused_post)
