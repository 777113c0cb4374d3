"""Blocks that got a 200 survive a power loss (docs/guarantees.md), also on ext4 with `data=writeback,discard`.

A node confirms 100 blocks, restarts, and is posted one more. The power fails after it has renamed `headers/tip.tmp`,
and before it has synced the directory; `strace` delays that rename's return. The 100 blocks must be readable after the
next start. Control: the volume has `data=ordered,discard`. Requires root and loop devices.
"""

import os
import signal
import threading
import time
from pathlib import Path

from disk_support import IS_CONTROL, Ext4Image
from harness import Chain, CustomCommandNode, Verdict, get_binary_path, require_condition, run_check, wait_until

CONFIRMED_HEIGHTS = range(100)
RENAME_CALLS = "rename,renameat,renameat2"


def check_confirmed_blocks() -> Verdict:
    chain = Chain(body_bytes=20_000).generate_history(len(CONFIRMED_HEIGHTS) + 1)
    data_mode = "data=ordered" if IS_CONTROL else "data=writeback"
    volume = Ext4Image(Path("volume.image"), Path("volume"), 64 << 20, data_mode, "discard", "commit=60").mount()
    node = CustomCommandNode(chain.genesis_path)
    node.data_directory = Path("volume/data").resolve()
    node.start_process().require_status().load_blocks(chain, CONFIRMED_HEIGHTS)
    require_condition(node.stop_process() == 0, "the node did not exit 0 after SIGTERM")

    tip_path = node.data_directory / "headers/tip"
    original_inode = tip_path.stat().st_ino
    tracer = ["strace", "-f", "-o", "/dev/null", "-e", f"trace={RENAME_CALLS}"]
    node.set_base_command(*tracer, "-e", f"inject={RENAME_CALLS}:delay_exit=2s", get_binary_path()).start_process()

    def post_next_block() -> None:
        wait_until(node.get_status, 20)
        node.post_blocks(chain, [chain.heights[-1]], 5)

    thread = threading.Thread(target=post_next_block)
    thread.start()
    require_condition(wait_until(lambda: tip_path.stat().st_ino != original_inode, 30), "the tip was not replaced")
    time.sleep(0.2)
    volume.shut_down()
    tracer_id = node.process.pid
    for child_id in Path(f"/proc/{tracer_id}/task/{tracer_id}/children").read_text().split():
        os.kill(int(child_id), signal.SIGKILL)
    node.process.wait()
    thread.join()
    volume.unmount()
    volume.mount()

    node.set_base_command().start_process().require_status()
    comparison = node.read_blocks(chain, CONFIRMED_HEIGHTS)
    status = node.format_status("header_height", "local_error")
    return Verdict(comparison.is_complete(len(CONFIRMED_HEIGHTS)), f"{data_mode}: {comparison}, {status}")


if __name__ == "__main__":
    run_check(check_confirmed_blocks)
