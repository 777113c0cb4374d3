"""A joiner whose disk holds 2.5 epochs does not fill it with a history of 4 raw epochs, which cannot fit.

With CISTERN_CONTROL=1 the history has 5 epochs.
"""

import shutil
import time
from pathlib import Path

from disk_support import IS_CONTROL, mount_limited_tmpfs
from harness import Chain, Node, Verdict, run_check, start_source_node, use_tmpfs

EPOCH_COUNT = 5 if IS_CONTROL else 4
EPOCH_BYTES = 5 << 20
BODY_BYTES = 16_384


@use_tmpfs()
def check_free_space() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BYTES // BODY_BYTES + 1)
    disk_path = mount_limited_tmpfs(Path("disk"), 5 * EPOCH_BYTES // 2)
    node = Node(chain.genesis_path, [start_source_node(chain).listen_address])
    node.data_directory = disk_path / "data"
    node.start_process()
    time.sleep(15)
    free_bytes = shutil.disk_usage(disk_path).free
    status = node.format_status("ready", "slice_epoch_count", "local_error")
    return Verdict(free_bytes >= EPOCH_BYTES, f"{free_bytes=}, {status}")


if __name__ == "__main__":
    run_check(check_free_space)
