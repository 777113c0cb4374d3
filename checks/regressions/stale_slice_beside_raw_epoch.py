"""A node replaces a slice that ddf3207 has kept from another branch, once it holds the epoch of its own branch raw.

Neither branch has a manifest. Requires CISTERN_ROLLBACK_BINARIES, the binary directory of commit ddf3207. With
CISTERN_CONTROL=1, the node was always on the second branch.
"""

import os
from pathlib import Path

from harness import Chain, CustomCommandNode, Node, Verdict, flip_bit, require_condition, run_check, wait_until
from recovery_support import IS_CONTROL, create_fork
from stale_slice_after_fork import BLOCK_COUNT, FORK_HEIGHT, SLICE_ID, hash_slice_files


def check_stale_slice() -> Verdict:
    chain = Chain(body_bytes=1 << 20, epoch_bytes=40 << 20).generate_history(BLOCK_COUNT)
    fork = create_fork(chain, FORK_HEIGHT, has_same_bodies=False)
    fork_path = fork.write_records(Path("fork.blocks"), range(40))
    expected_digests = hash_slice_files(Node(chain.genesis_path).import_archive(fork_path, SLICE_ID))
    node = CustomCommandNode(chain.genesis_path).set_base_command(os.environ["CISTERN_ROLLBACK_BINARIES"] + "/cistern")
    node.import_archive(fork_path if IS_CONTROL else chain.write_records(Path("archive.blocks"), range(40)), SLICE_ID)
    flip_bit(node.data_directory / "headers" / "tip", 100)
    node.start_process().require_status().load_blocks(fork, fork.heights).stop_process()
    require_condition(hash_slice_files(node) != expected_digests or IS_CONTROL, "ddf3207 has replaced the slice")

    node.set_base_command().start_process().require_status()
    is_restored = wait_until(lambda: hash_slice_files(node) == expected_digests, 30)
    return Verdict(is_restored, f"{is_restored=}; {node.format_status('ready', 'local_error')}")


if __name__ == "__main__":
    run_check(check_stale_slice)
