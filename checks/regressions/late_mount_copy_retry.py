"""Blocks that got a 200 before a late mount are readable once a full or read-only volume takes them.

Control: the volume is writable and has space from the start.
"""

import time
from pathlib import Path

from disk_support import IS_CONTROL, fill_file_system, get_block_status_code, mount_limited_tmpfs
from harness import Chain, Node, Verdict, run_check, run_tool, wait_until

VOLUME_HEIGHTS = range(10)
BLOCK_COUNT = 100
FAULT_TIME_S = 10
RECOVERY_TIMEOUT_S = 25
FAULTS = ("full", "nearly-full", "read-only")


def count_unreadable_blocks(chain: Chain, fault: str) -> int:
    volume, mount_point = mount_limited_tmpfs(Path(f"{fault}-volume"), 32 << 20), Path(f"{fault}-mount")
    mount_point.mkdir()
    node = Node(chain.genesis_path)
    node.data_directory = volume / "data"
    node.start_process().require_status().load_blocks(chain, VOLUME_HEIGHTS).stop_process()
    node.data_directory = mount_point / "data"
    node.start_process().require_status().load_blocks(chain, chain.heights)

    if not IS_CONTROL and fault == "read-only":
        run_tool("mount", "-o", "remount,ro", volume)
    elif not IS_CONTROL:
        filler_path = fill_file_system(volume)
        with filler_path.open("r+b") as file:
            file.truncate(filler_path.stat().st_size - (1 << 20 if fault == "nearly-full" else 0))
    run_tool("mount", "--bind", volume, mount_point)
    time.sleep(FAULT_TIME_S)
    run_tool("mount", "-o", "remount,rw", volume)
    run_tool("mount", "-o", "remount,bind,rw", mount_point)
    (volume / "filler").unlink(missing_ok=True)

    wait_until(lambda: get_block_status_code(node, BLOCK_COUNT - 1, 1) == 200, RECOVERY_TIMEOUT_S)
    # A kill shows that the copy is durable, and does not wait for a stop.
    node.process.kill()
    node.process.wait()
    node.start_process().require_status()
    unreadable_count = BLOCK_COUNT - 1 - node.get_status()["held_height"]
    if not unreadable_count:
        unreadable_count = sum(get_block_status_code(node, height) != 200 for height in chain.heights)
    node.stop_process()
    return unreadable_count


def check_copy_retry() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(BLOCK_COUNT)
    unreadable_counts = {fault: count_unreadable_blocks(chain, fault) for fault in FAULTS}
    return Verdict(not any(unreadable_counts.values()), f"{unreadable_counts=} of {BLOCK_COUNT} acknowledged blocks")


if __name__ == "__main__":
    run_check(check_copy_retry)
