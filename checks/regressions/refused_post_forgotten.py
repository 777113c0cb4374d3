"""After one POST that the disk had no room for, `local_error` lasts until there is room.

Control: the disk is not filled, and the node must not report an error.
"""

import os
import time
from pathlib import Path

from disk_support import fill_file_system, mount_limited_tmpfs
from harness import Chain, Node, Verdict, require_condition, run_check, wait_until
from operator_support import IS_CONTROL

FREE_BYTES = 1 << 20
OBSERVATION_S = 15


def check_refused_post() -> Verdict:
    chain, disk_path = Chain().generate_history(100), Path("disk")
    mount_limited_tmpfs(disk_path, 32 << 20)
    node = Node(chain.genesis_path)
    node.data_directory = disk_path / "data"
    node.start_process().require_status().load_blocks(chain, chain.heights[:10])
    filler_path = fill_file_system(disk_path)
    os.truncate(filler_path, 0 if IS_CONTROL else filler_path.stat().st_size - FREE_BYTES)
    status_code = node.post_blocks(chain, chain.heights[10:]).status_code
    require_condition(status_code == (200 if IS_CONTROL else 503), f"the POST returned {status_code}")
    time.sleep(OBSERVATION_S)
    error = node.get_status()["local_error"]
    filler_path.unlink()
    has_ended = wait_until(lambda: node.has_status(local_error=None), OBSERVATION_S)
    return Verdict((error is None) == IS_CONTROL and has_ended, f"{error=}, {has_ended=}")


if __name__ == "__main__":
    run_check(check_refused_post)
