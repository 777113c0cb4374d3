"""A node whose data directory an empty volume covers keeps its slices, or reports their loss.

The directory has imported history, so each sealed epoch exists only as a slice. With CISTERN_CONTROL=1, no block is
posted before the mount.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, run_tool

STATUS_FIELDS = ("slice_id", "slice_epoch_count", "held_height", "ready", "local_error")


def check_empty_mount() -> Verdict:
    chain = Chain(epoch_bytes=6 << 20).generate_history(301)
    volume, mount_point = Path("volume"), Path("mount")
    volume.mkdir()
    mount_point.mkdir()
    node = Node(chain.genesis_path)
    node.data_directory = mount_point / "data"
    node.import_archive(chain.write_records(Path("chain.blocks"), chain.heights[:-1]), 5)
    node.start_process().require_status(slice_epoch_count=3)
    if not IS_CONTROL:
        node.load_blocks(chain, chain.heights[-1:])
    run_tool("mount", "--bind", volume, mount_point)
    time.sleep(15)
    status = node.require_status().get_status()
    return Verdict(
        status["slice_epoch_count"] == 3 or bool(status.get("local_error")), node.format_status(*STATUS_FIELDS)
    )


if __name__ == "__main__":
    run_check(check_empty_mount)
