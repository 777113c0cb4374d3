"""Bodies that got a 200 before `raw/` was mounted stay readable, also those of an epoch that the volume lacks.

Control: the volume is mounted before the node starts.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, run_tool

VOLUME_HEIGHTS = range(120)
RECOVERY_TIMEOUT_S = 25


def check_late_raw_new_epoch_lost() -> Verdict:
    # The first epoch ends at height 127.
    chain = Chain(block_interval_ms=600_000, epoch_bytes=8 << 20).generate_history(140)
    node = Node(chain.genesis_path)
    node.start_process().require_status().load_blocks(chain, VOLUME_HEIGHTS).stop_process()
    mount_point = node.data_directory / "raw"
    volume = mount_point.rename(Path("volume"))
    mount_point.mkdir()

    if IS_CONTROL:
        run_tool("mount", "--bind", volume, mount_point)
    response = node.start_process().require_status().post_blocks(chain, chain.heights[len(VOLUME_HEIGHTS) :])
    if response.status_code != 200:
        return Verdict(True, f"the node acknowledged nothing before the mount: {response.status_code}")
    if not IS_CONTROL:
        run_tool("mount", "--bind", volume, mount_point)
    time.sleep(RECOVERY_TIMEOUT_S)
    node.stop_process()
    comparison = node.start_process().require_status().read_blocks(chain, chain.heights)
    return Verdict(
        comparison.is_complete(len(chain.blocks)),
        f"{comparison} of {len(chain.blocks)} acknowledged blocks; {node.format_status('local_error')}",
    )


if __name__ == "__main__":
    run_check(check_late_raw_new_epoch_lost)
