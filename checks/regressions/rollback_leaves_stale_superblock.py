"""P97, P102: a node that was rolled back to 0.2.0 from a backup can be upgraded again (docs/upgrading.md).

The backup is copied over the data directory, as by `tar x`, `cp -a` or `rsync -a`, which leaves the superblock of this
release in place. Release 0.2.0 then prunes two epochs and confirms further blocks. The control deletes the directory
before it restores the backup. Requires CISTERN_RELEASED_BINARIES, the binary directory of commit 6f1e2f3.
"""

import json
import os
import shutil
import time

from fault_support import IS_CONTROL, generate_sparse_history
from harness import (
    Chain,
    CustomCommandNode,
    Verdict,
    omit_schedules,
    require_condition,
    run_check,
    use_tmpfs,
    wait_until,
)

EPOCH_BLOCK_COUNT = 160
BACKUP_HEIGHTS = range(2 * EPOCH_BLOCK_COUNT + 11)
ROLLBACK_HEIGHTS = range(BACKUP_HEIGHTS.stop, 400)
PRUNING_OPTIONS = ("--min-saved-slices", 3)


@use_tmpfs()
def check_second_upgrade() -> Verdict:
    require_condition("CISTERN_RELEASED_BINARIES" in os.environ, "CISTERN_RELEASED_BINARIES is not set")
    released_path = os.environ["CISTERN_RELEASED_BINARIES"] + "/cistern"
    omit_schedules()
    chain = Chain(block_interval_ms=600_000, body_bytes=32 << 10, epoch_bytes=5 << 20)
    generate_sparse_history(chain, ROLLBACK_HEIGHTS.stop, 2)
    node = CustomCommandNode(chain.genesis_path).set_base_command(released_path)
    node.start_process("--slice-id", 9).require_status().load_blocks(chain, BACKUP_HEIGHTS).stop_process()
    shutil.copytree(node.data_directory, "backup")
    node.set_base_command().start_process().require_status().stop_process()

    if IS_CONTROL:
        shutil.rmtree(node.data_directory)
    shutil.copytree("backup", node.data_directory, dirs_exist_ok=True)
    node.set_base_command(released_path).start_process(*PRUNING_OPTIONS).require_status()
    node.load_blocks(chain, ROLLBACK_HEIGHTS)
    for slice_id in range(4):
        peer = CustomCommandNode(chain.genesis_path, [node.listen_address]).set_base_command(released_path)
        peer.start_process("--slice-id", slice_id)
    is_pruned = wait_until(lambda: len(list(node.data_directory.glob("raw/*.log"))) == 1, 60)
    require_condition(is_pruned, f"release 0.2.0 has not pruned: {node.format_status('saved_height')}")
    node.require_status(local_error=None).stop_process()

    node.set_base_command().start_process(*PRUNING_OPTIONS).require_status()
    startup_error = node.get_status().get("local_error")
    time.sleep(10)
    read_code = node.send_request("GET", f"/v1/blocks/{ROLLBACK_HEIGHTS[0]}", timeout_s=40).status_code
    next_height = json.loads(node.post_blocks(chain, ROLLBACK_HEIGHTS[-1:]).body).get("next_height")
    status = node.format_status("local_error", "saved_height")
    is_correct = startup_error is None and read_code == 200 and next_height == ROLLBACK_HEIGHTS.stop
    return Verdict(is_correct, f"{startup_error=}; after 10 s: {read_code=}, {next_height=}, {status}")


if __name__ == "__main__":
    run_check(check_second_upgrade)
