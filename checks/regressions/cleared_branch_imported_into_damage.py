"""After `clear-fork`, neither an `import` nor a POST of a part of the abandoned branch replaces damaged headers.

The node holds 1,600 blocks with certificates only at checkpoints and at the tip. It has cleared a branch of heights 500
to 505 with the same bodies, whose first and last id are in the evidence. One bit flips in its segment of heights 257
to 512. With CISTERN_CONTROL=1, both inputs are of the held chain.
"""

from pathlib import Path

from harness import (
    Chain,
    Node,
    Verdict,
    flip_bit,
    get_unix_time_ms,
    list_files,
    require_condition,
    run_check,
    run_tool,
    wait_for_exit,
)
from operator_support import IS_CONTROL, run_subcommand

BLOCK_COUNT = 1600
FORK_HEIGHTS = range(500, 506)
BODY_HASH_BYTES = 32


def has_abandoned_block(chain: Chain, fork: Chain, *, uses_import: bool) -> bool:
    node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights)
    node.post_blocks(fork, fork.heights)
    require_condition(wait_for_exit(node.process, 30) == 1, "the fork did not halt the node")
    run_tool(*node.build_command("clear-fork"))
    pack_path = list_files(node.data_directory, "*.pack")[0]
    flip_bit(pack_path, pack_path.read_bytes().index(chain.blocks[400].header[-BODY_HASH_BYTES:]))

    source = chain if IS_CONTROL else fork
    if uses_import:
        run_subcommand(node, "import", source.write_records(Path("archive.blocks"), fork.heights))
    node.start_process().require_status()
    if not uses_import:
        node.post_blocks(source, fork.heights[:-3])
    response = node.send_request("GET", f"/v1/blocks/{FORK_HEIGHTS.start}", timeout_s=10)
    return response.body.startswith(fork.blocks[FORK_HEIGHTS.start].header)


def check_cleared_branch() -> Verdict:
    chain = Chain(body_bytes=1024)
    first_timestamp_ms = get_unix_time_ms() - BLOCK_COUNT * chain.block_interval_ms
    for height in range(BLOCK_COUNT):
        chain.append_block(first_timestamp_ms, is_certified=height % 256 == 0 or height == BLOCK_COUNT - 1)
    fork = chain.create_fork(FORK_HEIGHTS.start)
    fork.branch_name = chain.branch_name
    for height in FORK_HEIGHTS:
        fork.append_block(chain.blocks[height].timestamp_ms + 1)
    after_import, after_post = (has_abandoned_block(chain, fork, uses_import=value) for value in (True, False))
    return Verdict(not (after_import or after_post), f"abandoned block returned: {after_import=}, {after_post=}")


if __name__ == "__main__":
    run_check(check_cleared_branch)
