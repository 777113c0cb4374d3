"""P97, P17: a backup that is copied over the directory of a killed node serves every block that it contains.

The backup is taken while the node is stopped. The node then confirms more blocks and is killed. `tar x`, `cp -a` or
`rsync -a` restores every file of the backup, and leaves the `.sectors` files of the killed process. In the control
the node is stopped by SIGTERM instead, which removes them.
"""

import shutil

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, use_tmpfs

BACKUP_HEIGHTS = range(100)
LATER_HEIGHTS = range(100, 270)


@use_tmpfs()
def check_restored_backup() -> Verdict:
    chain = Chain(body_bytes=16_384).generate_history(LATER_HEIGHTS.stop)
    node = Node(chain.genesis_path).start_process().require_status()
    node.load_blocks(chain, BACKUP_HEIGHTS).stop_process()
    shutil.copytree(node.data_directory, "backup")
    node.start_process().require_status().load_blocks(chain, LATER_HEIGHTS)
    if IS_CONTROL:
        node.stop_process()
    node.kill_process()

    shutil.copytree("backup", node.data_directory, dirs_exist_ok=True)
    verify_exit_code = node.run_verify().exit_code
    node.start_process().require_status()
    lost_heights = [
        height
        for height in BACKUP_HEIGHTS[::11]
        if node.send_request("GET", f"/v1/blocks/{height}", timeout_s=3).body != chain.encode_records([height])
    ]
    restorations = [line for line in node.read_log().splitlines() if "restoring a destroyed sector" in line]
    status = node.format_status("local_error")
    return Verdict(not lost_heights, f"{verify_exit_code=}, {lost_heights=} of each 11th, {status}, {restorations=}")


if __name__ == "__main__":
    run_check(check_restored_backup)
