"""After the headers of another branch are mounted on `headers/`, a node holds no slice of the first branch.

The node halts, and the operator runs `clear-fork`. Control: the volume holds the same branch.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, hash_file, list_files, require_condition, run_check, run_tool, wait_for_exit
from operator_support import run_subcommand

BLOCK_COUNT = 300
FORK_HEIGHT = 50
SLICE_ID = 5


def hash_slices(node: Node) -> set[str | None]:
    return {hash_file(path) for path in list_files(node.data_directory, "*.slice")}


def import_chain(chain: Chain) -> Node:
    return Node(chain.genesis_path).import_archive(chain.write_records(Path("chain.blocks"), chain.heights), SLICE_ID)


def check_stale_slices() -> Verdict:
    chain = Chain(block_interval_ms=600_000, epoch_bytes=6 << 20).generate_history(BLOCK_COUNT)
    volume_chain = chain if IS_CONTROL else chain.create_fork(FORK_HEIGHT)
    while len(volume_chain.blocks) < BLOCK_COUNT:
        volume_chain.append_block()
    volume_node, node = import_chain(volume_chain), import_chain(chain)
    node.start_process().require_status()
    run_tool("mount", "--bind", volume_node.data_directory / "headers", node.data_directory / "headers")
    if wait_for_exit(node.process, 5) is not None:
        require_condition(run_subcommand(node, "clear-fork").exit_code == 0, "clear-fork failed")
        node.start_process()
    node.require_status()
    time.sleep(3)
    stale_slice_count = len(hash_slices(node) - hash_slices(volume_node))
    return Verdict(
        stale_slice_count == 0,
        f"{stale_slice_count=}, {node.format_status('slice_epoch_count', 'history_verified', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_stale_slices)
