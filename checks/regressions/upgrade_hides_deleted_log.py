"""`next_height` returns to a sealed raw log that is deleted before an upgrade, and an intact directory has no loss.

Requires CISTERN_PREVIOUS_BINARIES, the binary directory of commit 43f87ef. The intact directory has no optional
certificates in its first interval and all later ones, so its files equal those of one that has lost a certificate file.
Only the schedule tells them apart. Control: no file is deleted.
"""

import time

from fault_support import IS_CONTROL, get_previous_binary_path, parse_next_height
from harness import Chain, CustomCommandNode, Verdict, get_unix_time_ms, list_files, run_check

DELETION_DELAY_S = 1


def upgrade_node(chain: Chain, patterns: tuple[str, ...]) -> tuple[int | None, str | None]:
    """Returns `next_height` and `local_error` after the second file of each of `patterns` is deleted."""
    node = CustomCommandNode(chain.genesis_path).set_base_command(get_previous_binary_path())
    node.start_process().require_status().load_blocks(chain, chain.heights[:-1])
    node.require_status(slice_epoch_count=3).stop_process()
    time.sleep(DELETION_DELAY_S)
    for pattern in patterns:
        list_files(node.data_directory, pattern)[1].unlink()
    node.set_base_command().start_process().require_status()
    return parse_next_height(node.post_blocks(chain, chain.heights[-1:])), node.get_status().get("local_error")


def check_upgrade_hides_deleted_log() -> Verdict:
    chain = Chain(epoch_bytes=6 << 20)
    first_timestamp_ms = get_unix_time_ms() - 300 * chain.block_interval_ms
    for height in range(301):
        chain.append_block(first_timestamp_ms, is_certified=height not in range(1, 256))
    intact = upgrade_node(chain, ())
    damaged = upgrade_node(chain, () if IS_CONTROL else ("*.log", "*.complete"))
    is_reported = damaged[0] == 96 and damaged[1] is not None
    return Verdict(intact == (301, None) and (IS_CONTROL or is_reported), f"{intact=}, {damaged=}")


if __name__ == "__main__":
    run_check(check_upgrade_hides_deleted_log)
