"""P59, P60: `node --archive` restarts with the unchanged files and the command of its first start.

The archive ends with two uncertified blocks, which the first start leaves out. The ledger abandons them, and posts the
certified blocks of those heights. In the control, the ledger certifies the same two blocks.
"""

from pathlib import Path

from fault_support import IS_CONTROL, generate_sparse_history
from harness import Chain, Node, Verdict, require_condition, run_check, use_tmpfs, wait_until

FORK_HEIGHT = 201
BLOCK_COUNT = 241


@use_tmpfs()
def check_restart() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=32 << 10, epoch_bytes=5 << 20)
    generate_sparse_history(chain, BLOCK_COUNT, 10)
    archived_chain = chain if IS_CONTROL else chain.create_fork(FORK_HEIGHT)
    while len(archived_chain.blocks) < FORK_HEIGHT + 2:
        archived_chain.append_block(is_certified=False)
    archive_path = archived_chain.write_records(Path("archive.blocks"), range(FORK_HEIGHT + 2))
    node = Node(chain.genesis_path).start_process("--archive", archive_path)
    node.require_status(header_height=FORK_HEIGHT - 1).load_blocks(chain, chain.heights[FORK_HEIGHT:])
    require_condition(node.require_status(ready=True).stop_process() == 0, "the node did not exit with code 0")

    node.start_process("--archive", archive_path)
    wait_until(lambda: node.has_status(ready=True) or not node.is_running(), 30)
    return Verdict(node.has_status(ready=True), f"after the restart: {node.format_status('ready')}")


if __name__ == "__main__":
    run_check(check_restart)
