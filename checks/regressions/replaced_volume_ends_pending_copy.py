"""A node with `--output` that waits for a full volume keeps its hidden blocks if the volume is unmounted and replaced.

The new, empty volume is mounted 8 s after the unmount. With CISTERN_CONTROL=1 it is mounted over the full one.
"""

import time
from pathlib import Path

from disk_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs
from harness import Chain, Node, Verdict, run_check, run_tool, wait_for_exit

BLOCK_COUNT = 100
FAULT_TIME_S = 7
REPLACEMENT_TIME_S = 8
COPY_TIMEOUT_S = 15


def check_replaced_volume() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(BLOCK_COUNT)
    volume, mount_point = mount_limited_tmpfs(Path("volume"), 32 << 20), Path("mount")
    mount_point.mkdir()
    node = Node(chain.genesis_path)
    node.data_directory = volume / "data"
    node.start_process().require_status().load_blocks(chain, range(10)).stop_process()
    node.data_directory = mount_point / "data"
    node.start_process("--output", "output.blocks").require_status().load_blocks(chain, chain.heights)

    fill_file_system(volume)
    run_tool("mount", "--bind", volume, mount_point)
    time.sleep(FAULT_TIME_S)
    if not IS_CONTROL:
        run_tool("umount", "--lazy", mount_point)
    time.sleep(REPLACEMENT_TIME_S)
    early_exit_code = node.process.poll()
    run_tool("mount", "-t", "tmpfs", "tmpfs", mount_point)
    wait_for_exit(node.process, COPY_TIMEOUT_S)
    exit_code = node.stop_process()
    print(node.read_log()[-1500:])
    held_height = node.start_process().require_status().get_status()["held_height"]
    status = node.format_status("held_height", "local_error")
    return Verdict(held_height == BLOCK_COUNT - 1, f"{early_exit_code=}, {exit_code=}; after a restart: {status}")


if __name__ == "__main__":
    run_check(check_replaced_volume)
