"""A node serves no slice or manifest that ddf3207 has kept from another branch.

As in stale_slice_after_fork.py, but ddf3207 loses the tip and follows the other branch. The node is then upgraded.
Requires CISTERN_ROLLBACK_BINARIES, the binary directory of commit ddf3207. With CISTERN_CONTROL=1, the node was always
on the other branch.
"""

import os
from pathlib import Path

from harness import Chain, CustomCommandNode, Node, Verdict, flip_bit, require_condition, run_check, wait_until
from recovery_support import IS_CONTROL, create_fork, require_signatures
from stale_slice_after_fork import BLOCK_COUNT, FORK_HEIGHT, SLICE_ID, hash_slice_files, start_signed_node


def check_stale_slice() -> Verdict:
    chain = Chain(body_bytes=1 << 20, epoch_bytes=40 << 20).generate_history(BLOCK_COUNT)
    fork = create_fork(chain, FORK_HEIGHT, has_same_bodies=False)
    first_chain = fork if IS_CONTROL else chain
    archive_path = first_chain.write_records(Path("archive.blocks"), range(40))
    node = CustomCommandNode(chain.genesis_path).set_base_command(os.environ["CISTERN_ROLLBACK_BINARIES"] + "/cistern")
    node.import_archive(archive_path, SLICE_ID).start_process().require_status()
    require_signatures(first_chain, node, range(3), archive_path)
    node.stop_process()
    flip_bit(node.data_directory / "headers" / "tip", 100)
    source = start_signed_node(fork)
    node.seed_addresses = [source.listen_address]
    node.start_process().require_status(ready=True, header_height=BLOCK_COUNT - 1).stop_process()
    source.kill_process()
    require_condition(all(hash_slice_files(node)), "ddf3207 kept no slice or no manifest")

    node.set_base_command().start_process().require_status()
    newcomer = Node(chain.genesis_path, [node.listen_address]).start_process("--slice-id", SLICE_ID).require_status()
    is_banned = wait_until(lambda: newcomer.has_status(banned_peer_count=1), 15)
    newcomer_status = newcomer.format_status("banned_peers")
    newcomer.kill_process()
    source.start_process().require_status()
    is_restored = wait_until(lambda: hash_slice_files(node) == hash_slice_files(source), 60)
    return Verdict(is_restored and not is_banned, f"{is_restored=}; newcomer: {newcomer_status}")


if __name__ == "__main__":
    run_check(check_stale_slice)
