"""After a fork, the new nodes fetch the common blocks from the old ones, "which count as no holders"
(docs/recovering.md, A certified fork; P10 and P61).

215 old nodes have imported the abandoned branch with distinct slices, and have cleared the fork. One new node has the
pin of the kept branch, and all its blocks raw. It must not prune, and `verify --archive` must not exit 0. With
CISTERN_CONTROL=1 the old nodes are stopped first.
"""

from pathlib import Path

from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    get_binary_path,
    import_distinct_slices,
    run_long_check,
    run_tool,
    start_network,
    wait_until,
)
from maintenance_support import IS_CONTROL, format_pin, write_pinned_genesis
from operator_support import run_command

BLOCK_COUNT, FORK_HEIGHT, OLD_NODE_COUNT, TIMEOUT_S = 620, 600, 215, 20


def check_holders() -> Verdict:
    disable_raw_imports()
    chain = Chain(body_bytes=20_000, epoch_bytes=5 << 20).generate_history(BLOCK_COUNT)
    abandoned_chain = chain.create_fork(FORK_HEIGHT)
    while len(abandoned_chain.blocks) < BLOCK_COUNT - 10:
        abandoned_chain.append_block()
    old_nodes = [Node(chain.genesis_path) for _ in range(OLD_NODE_COUNT)]
    import_distinct_slices(old_nodes, abandoned_chain.write_records(Path("old.blocks"), abandoned_chain.heights))
    for old_node in old_nodes:
        run_tool(*old_node.build_command("clear-fork", "--pin", format_pin(abandoned_chain, FORK_HEIGHT)))
    seed_addresses = start_network(old_nodes)
    if IS_CONTROL:
        for old_node in old_nodes:
            old_node.kill_process()
    genesis_path = write_pinned_genesis(chain, FORK_HEIGHT)
    node = Node(genesis_path, seed_addresses).start_process().require_status().load_blocks(chain, chain.heights)
    has_saved = wait_until(lambda: node.get_status().get("saved_height") is not None, TIMEOUT_S)
    status_text = node.format_status("saved_height", "stored_bytes")
    archive_path = chain.write_records(Path("kept.blocks"), chain.heights)
    options = [f"--genesis={genesis_path}", f"--peer={node.listen_address}", "--timeout-s=10"]
    result = run_command([get_binary_path(), "verify", "--archive", str(archive_path), *options], 20)
    for old_node in old_nodes:
        old_node.kill_process()
    response = node.send_request("GET", "/v1/blocks/0", timeout_s=5)
    return Verdict(
        not has_saved and result.exit_code != 0 and response.status_code == 200,
        f"{status_text}; verify --archive: {result}; GET of block 0 without the old nodes: {response.status_code}",
    )


run_long_check(check_holders)
