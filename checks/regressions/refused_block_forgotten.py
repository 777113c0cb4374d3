"""After a refused POST of one block, `local_error` lasts while that POST would be refused again.

One node's raw log has reached a limit on file size, and another's `raw/` is a full volume. Control: both faults end
after the refusal, and no error is expected.
"""

import resource
import time
from pathlib import Path

from disk_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs
from harness import Chain, Node, Verdict, require_condition, run_check, run_tool

OBSERVATION_S = 12
CONFIRMED_COUNT = 20


def limit_file_size(node: Node, byte_count: int) -> None:
    resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))


def check_refused_block() -> Verdict:
    chain = Chain().generate_history(CONFIRMED_COUNT + 1)
    nodes = limited_node, full_node = Node(chain.genesis_path), Node(chain.genesis_path)
    full_node.start_process().require_status().stop_process()
    volume = mount_limited_tmpfs(Path("volume"), 8 << 20)
    run_tool("mount", "--bind", volume, full_node.data_directory / "raw")
    for node in nodes:
        node.start_process().require_status().load_blocks(chain, range(CONFIRMED_COUNT))
    limit_file_size(limited_node, 1 << 20)
    filler_path = fill_file_system(volume)
    for node in nodes:
        require_condition(node.post_blocks(chain, [CONFIRMED_COUNT]).status_code == 503, "the POST was not refused")
    if IS_CONTROL:
        limit_file_size(limited_node, resource.RLIM_INFINITY)
        filler_path.unlink()
    time.sleep(OBSERVATION_S)
    errors = [node.get_status()["local_error"] for node in nodes]
    status_codes = [node.post_blocks(chain, [CONFIRMED_COUNT]).status_code for node in nodes]
    return Verdict(
        all((error is None) == (status_code == 200) for error, status_code in zip(errors, status_codes, strict=True)),
        f"{errors=}, then {status_codes=}",
    )


if __name__ == "__main__":
    run_check(check_refused_block)
