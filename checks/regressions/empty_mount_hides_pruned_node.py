"""A node with imported epochs keeps its confirmed blocks and its slices after a restart under an empty volume.

With CISTERN_CONTROL=1, no volume is mounted.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, run_tool

SLICE_ID = 5


def check_empty_mount() -> Verdict:
    chain = Chain(epoch_bytes=6 << 20).generate_history(320)
    volume, mount_point = Path("volume"), Path("mount")
    volume.mkdir()
    mount_point.mkdir()
    node = Node(chain.genesis_path)
    node.data_directory = mount_point / "data"
    node.import_archive(chain.write_records(Path("chain.blocks"), range(300)), SLICE_ID)
    posted_heights = chain.heights[300:]
    node.start_process().require_status(slice_epoch_count=3).load_blocks(chain, posted_heights)
    if not IS_CONTROL:
        run_tool("mount", "--bind", volume, mount_point)
    time.sleep(10)
    node.stop_process()
    node.start_process().require_status()
    comparison = node.read_blocks(chain, posted_heights)
    return Verdict(
        comparison.is_complete(len(posted_heights))
        and node.has_status(slice_id=SLICE_ID, slice_epoch_count=3, local_error=None),
        f"{comparison}, {node.format_status('slice_id', 'slice_epoch_count', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_empty_mount)
