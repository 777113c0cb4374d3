"""A `rebuild` that stops at its disk reserve reports the disk, and not a block that its peer offers, as the cause.

Its only peer keeps 12 epochs raw, and its disk holds 6.5. With CISTERN_CONTROL=1 the disk holds 40.
"""

from pathlib import Path

from durability_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_long_check, run_tool, start_source_node, use_tmpfs

EPOCH_COUNT = 12
EPOCH_BYTES = 5 << 20
BODY_BYTES = 16_384
DISK_BYTES = 40 * EPOCH_BYTES if IS_CONTROL else 13 * EPOCH_BYTES // 2
REBUILD_TIMEOUT_S = 80


@use_tmpfs()
def check_reported_cause() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BYTES // BODY_BYTES + 1)
    source = start_source_node(chain)
    disk_path = Path("disk")
    disk_path.mkdir()
    run_tool("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", disk_path)
    node = Node(chain.genesis_path, [source.listen_address])
    node.data_directory = disk_path / "data"
    result = node.run_rebuild(timeout_s=REBUILD_TIMEOUT_S)
    is_unavailable_reported = "is unavailable" in result.output
    return Verdict(
        result.exit_code == (0 if IS_CONTROL else 1) and not is_unavailable_reported,
        f"{is_unavailable_reported=}, {result}",
    )


if __name__ == "__main__":
    run_long_check(check_reported_cause, 200)
