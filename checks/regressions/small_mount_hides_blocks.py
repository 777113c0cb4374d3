"""Blocks that got a 200 are readable or reported after a restart under an empty volume that cannot take every slice.

The volume has room for those blocks. Control: it has room for the whole directory.
"""

import time
from pathlib import Path

from disk_support import IS_CONTROL, get_block_status_code, mount_limited_tmpfs
from harness import Chain, Node, Verdict, run_check, run_tool

IMPORTED_BLOCK_COUNT = 3000
SLICE_ID = 5


def check_small_mount() -> Verdict:
    chain = Chain(epoch_bytes=6 << 20).generate_history(IMPORTED_BLOCK_COUNT)
    mount_point = Path("mount")
    mount_point.mkdir()
    node = Node(chain.genesis_path)
    node.data_directory = mount_point / "data"
    # An epoch has 96 blocks.
    node.import_archive(chain.write_records(Path("chain.blocks"), range(2980)), SLICE_ID)
    posted_heights = chain.heights[2980:]
    node.start_process().require_status().load_blocks(chain, posted_heights)
    stored_bytes = node.get_status()["stored_bytes"]
    volume_bytes = stored_bytes * 2 if IS_CONTROL else stored_bytes * 9 // 10
    run_tool("mount", "--bind", mount_limited_tmpfs(Path("volume"), volume_bytes), mount_point)
    time.sleep(5)
    exit_code = node.stop_process()
    node.start_process().require_status()
    status_codes = {get_block_status_code(node, height) for height in posted_heights}
    return Verdict(
        404 not in status_codes,
        f"{stored_bytes=}, {volume_bytes=}, {exit_code=}; after the restart: {status_codes=}, "
        f"{node.format_status('header_height', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_small_mount)
