"""An intact directory of 9c8b573 returns all its blocks after the upgrade, also if its disk was once full.

Requires the binary directory of 9c8b573 in CISTERN_OLD_BINARIES. With CISTERN_CONTROL=1, the disk is never full.
"""

import time
from pathlib import Path

from disk_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs
from harness import Chain, CustomCommandNode, Verdict, get_old_binary_path, require_condition, run_check

STORED_HEIGHTS = range(600)


def check_upgrade_after_full_disk() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=4096).generate_history(STORED_HEIGHTS.stop + 1)
    # 9c8b573 drops certificates, so a schedule would make their blocks unavailable.
    chain.has_schedule = False
    node = CustomCommandNode(chain.genesis_path).set_base_command(get_old_binary_path())
    disk_path = mount_limited_tmpfs(Path("disk"), 20 << 20)
    node.data_directory = disk_path / "data"
    node.start_process().require_status()
    for height in STORED_HEIGHTS:
        node.load_blocks(chain, range(height, height + 1))
    if not IS_CONTROL:
        time.sleep(0.1)
        filler_path = fill_file_system(disk_path)
        response = node.post_blocks(chain, chain.heights[-1:])
        require_condition(response.status_code == 503, f"POST on a full disk returned {response}")
        node.stop_process()
        filler_path.unlink()
    node.stop_process()

    node.set_base_command().start_process().require_status()
    comparison = node.read_blocks(chain, STORED_HEIGHTS)
    return Verdict(comparison.is_complete(len(STORED_HEIGHTS)), f"{comparison}, {node.format_status('local_error')}")


if __name__ == "__main__":
    run_check(check_upgrade_after_full_disk)
