"""A node that fetches lost raw logs again keeps its disk reserve, and follows the tip (P19, docs/durability.md).

A follower loses the logs of its unsaved epochs, and another file takes most of the freed space. Its peer holds them.
With CISTERN_CONTROL=1 the follower starts on the same free space with a new data directory, so it has lost nothing.
"""

import shutil
import time
from pathlib import Path

from durability_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_long_check, run_tool, use_tmpfs, wait_until

BODY_BYTES, EPOCH_BLOCK_COUNT, EPOCH_COUNT = 256 << 10, 32, 14
EPOCH_BYTES = BODY_BYTES * EPOCH_BLOCK_COUNT
FREE_EPOCH_COUNT, NEW_BLOCK_COUNT = 8, 20


@use_tmpfs()
def check_reserve() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    old_count = EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1
    chain.generate_history(old_count + NEW_BLOCK_COUNT)
    source = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(old_count))
    volume = Path("volume")
    volume.mkdir()
    run_tool("mount", "-t", "tmpfs", "-o", f"size={(EPOCH_COUNT + 10) * EPOCH_BYTES}", "tmpfs", volume)
    node = Node(chain.genesis_path, [source.listen_address])
    node.data_directory = volume / "data"
    node.start_process().require_status(60, held_height=old_count - 1, slice_epoch_count=EPOCH_COUNT)
    wait_until(lambda: len(list(node.data_directory.glob("raw/*.log"))) > EPOCH_COUNT, 30)
    node.stop_process()
    for path in sorted(node.data_directory.glob("raw/*.log"))[:EPOCH_COUNT]:
        path.unlink()
    if IS_CONTROL:
        node.delete_data()
    (volume / "other").write_bytes(bytes(shutil.disk_usage(volume).free - FREE_EPOCH_COUNT * EPOCH_BYTES))

    node.start_process().require_status()
    time.sleep(20)
    free_epoch_count = round(shutil.disk_usage(volume).free / EPOCH_BYTES, 2)
    source.load_blocks(chain, range(old_count, len(chain.blocks)))
    has_followed = wait_until(lambda: node.has_status(header_height=chain.heights[-1], ready=True), 30)
    status = node.format_status("ready", "not_ready_reason", "header_height", "held_height", "local_error")
    return Verdict(free_epoch_count >= 3, f"{free_epoch_count=}, {has_followed=}, tip={chain.heights[-1]}, {status}")


if __name__ == "__main__":
    run_long_check(check_reserve, 200)
