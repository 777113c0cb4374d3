"""A node that is stopped while a full or read-only empty volume hides its confirmed blocks exits 1.

With CISTERN_CONTROL=1, the volume already has a data directory.
"""

import time
from pathlib import Path

from disk_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs
from harness import Chain, Node, Verdict, run_check, run_tool

BLOCK_COUNT = 100
FAULT_TIME_S = 5


def stop_under_mount(chain: Chain, fault: str) -> int | None:
    """Returns the exit code of the node."""
    volume, mount_point = mount_limited_tmpfs(Path(f"{fault}-volume"), 32 << 20), Path(f"{fault}-mount")
    mount_point.mkdir()
    node = Node(chain.genesis_path)
    if IS_CONTROL:
        node.data_directory = volume / "data"
        node.start_process().require_status().load_blocks(chain, range(10)).stop_process()
    node.data_directory = mount_point / "data"
    node.start_process().require_status().load_blocks(chain, chain.heights)
    if fault == "read-only":
        run_tool("mount", "-o", "remount,ro", volume)
    else:
        fill_file_system(volume)
    run_tool("mount", "--bind", volume, mount_point)
    time.sleep(FAULT_TIME_S)
    return node.stop_process()


def check_exit_codes() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(BLOCK_COUNT)
    exit_codes = {fault: stop_under_mount(chain, fault) for fault in ("full", "read-only")}
    return Verdict(set(exit_codes.values()) == {1}, f"{exit_codes=} with confirmed blocks hidden")


if __name__ == "__main__":
    run_check(check_exit_codes)
