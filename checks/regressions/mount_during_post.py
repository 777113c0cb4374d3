"""Blocks that got a 200 stay readable if an empty volume is mounted on `headers/` while the node stores a later POST.

The node is paused for the mount, to fix the order. Control: the volume is mounted after the response.
"""

import threading
import time
from pathlib import Path

from fault_support import IS_CONTROL, pause_nodes, resume_nodes
from harness import Chain, Node, Verdict, mount_tmpfs, run_check, run_tool

CONFIRMED_HEIGHTS = range(600)
RECOVERY_TIMEOUT_S = 12


def check_mount_during_post() -> Verdict:
    # The later POST closes no segment.
    chain = Chain(block_interval_ms=600_000, body_bytes=131_072).generate_history(760)
    node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, CONFIRMED_HEIGHTS)
    volume, log_path = mount_tmpfs(Path("volume")), node.data_directory / "raw" / "0000000000.log"
    log_bytes = log_path.stat().st_size
    later_heights = chain.heights[len(CONFIRMED_HEIGHTS) :]
    thread = threading.Thread(target=node.post_blocks, args=(chain, later_heights))
    thread.start()
    while log_path.stat().st_size == log_bytes and thread.is_alive():
        time.sleep(0.001)
    if IS_CONTROL:
        thread.join()
    pause_nodes([node])
    run_tool("mount", "--bind", volume, node.data_directory / "headers")
    resume_nodes([node])
    thread.join()
    time.sleep(RECOVERY_TIMEOUT_S)
    comparison = node.require_status().read_blocks(chain, CONFIRMED_HEIGHTS)
    return Verdict(
        comparison.is_complete(len(CONFIRMED_HEIGHTS)),
        f"{comparison} of {len(CONFIRMED_HEIGHTS)} acknowledged blocks; {node.format_status('local_error')}",
    )


if __name__ == "__main__":
    run_check(check_mount_during_post)
