"""`rebuild` exits 0 from a complete and durable directory of ddf3207 on a full disk, with the output on another disk.

Requires the binary directory of ddf3207 in CISTERN_ROLLBACK_BINARIES. With CISTERN_CONTROL=1 the disk has free space.
"""

import os
from pathlib import Path

from disk_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs
from harness import Chain, CustomCommandNode, Verdict, require_condition, run_check, start_source_node


def check_upgraded_full_disk() -> Verdict:
    old_binary_path = Path(os.environ.get("CISTERN_ROLLBACK_BINARIES", ""), "cistern")
    require_condition(old_binary_path.is_file(), "set CISTERN_ROLLBACK_BINARIES to the binary directory of ddf3207")
    chain = Chain(block_interval_ms=600_000, body_bytes=16_384, epoch_bytes=5 << 20).generate_history(400)
    node = CustomCommandNode(chain.genesis_path, [start_source_node(chain).listen_address])
    disk_path, output_path = mount_limited_tmpfs(Path("disk"), 20 << 20), Path("output.blocks")
    node.data_directory = disk_path / "data"
    node.set_base_command(str(old_binary_path)).require_rebuild()
    if not IS_CONTROL:
        fill_file_system(disk_path)
    result = node.set_base_command().run_rebuild("--output", output_path, timeout_s=10)
    comparison = chain.compare_file(output_path)
    return Verdict(result.exit_code == 0 and comparison.is_complete(len(chain.blocks)), f"{result}, {comparison}")


if __name__ == "__main__":
    run_check(check_upgraded_full_disk)
