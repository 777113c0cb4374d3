"""One seed that was never reached does not delay a slice joiner whose six live seeds have small disks.

Each node has a /24 of its own. The holders are ready importers with 4 epochs of free disk space, so they abstain for
as long as they run. With CISTERN_CONTROL=1 their disks hold 40 epochs.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, require_nodes, start_nodes
from harness import Chain, Node, Verdict, import_distinct_slices, run_long_check, run_tool, use_tmpfs, wait_until
from liar_support import sign_manifests

EPOCH_COUNT = 2
EPOCH_BLOCK_COUNT = 256
BODY_BYTES = 65_536
EPOCH_BYTES = EPOCH_BLOCK_COUNT * BODY_BYTES
DISK_BYTES = (40 if IS_CONTROL else 4) * EPOCH_BYTES
READY_TIMEOUT_S = 30


@use_tmpfs()
def check_readiness() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    holders = [Node(chain.genesis_path, listen_address=f"127.9.{index}.1:7410") for index in range(6)]
    for index, node in enumerate(holders):
        disk_path = Path(f"disk-{index}")
        disk_path.mkdir()
        run_tool("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", disk_path)
        node.data_directory = disk_path / "data"
    import_distinct_slices(holders, archive_path)
    seed_addresses = [node.listen_address for node in holders]
    start_nodes(holders, seed_addresses)
    sign_manifests(chain, archive_path, holders[0])
    require_nodes(holders, 30, ready=True, manifest_epoch_count=EPOCH_COUNT)
    joiner = Node(chain.genesis_path, [*seed_addresses, "127.11.0.1:7410"], listen_address="127.10.0.1:7410")
    started_at = time.monotonic()
    joiner.start_process("--slice-id", 0)
    is_ready = wait_until(lambda: joiner.has_status(ready=True), READY_TIMEOUT_S)
    status = joiner.format_status("ready", "not_ready_reason", "connected_peer_count", "slice_epoch_count")
    return Verdict(is_ready, f"after {time.monotonic() - started_at:.0f} s: {status}")


if __name__ == "__main__":
    run_long_check(check_readiness, 200)
