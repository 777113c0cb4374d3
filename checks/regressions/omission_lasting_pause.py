"""`rebuild` does not exit 0 without certificates whose only holder, one of three seeds, is paused.

Control: the holder is not paused.
"""

from pathlib import Path

from fault_support import (
    BLOCK_COUNT,
    IS_CONTROL,
    evaluate_rebuild,
    pause_nodes,
    require_certificates,
    resume_nodes,
    start_sparse_nodes,
)
from harness import Chain, Node, Verdict, omit_schedules, run_check, start_source_node


def check_omission_paused_minority() -> Verdict:
    chain = Chain(body_bytes=20_000).generate_history(BLOCK_COUNT)
    holder, nodes = start_source_node(chain), start_sparse_nodes(chain, 2)
    if not IS_CONTROL:
        pause_nodes([holder])
    joiner = Node(chain.genesis_path, [node.listen_address for node in (holder, *nodes)])
    output_path = Path("chain.blocks")
    exit_code = joiner.run_rebuild("--output", output_path, timeout_s=50).exit_code
    resume_nodes([holder])
    require_certificates(chain, holder)
    return evaluate_rebuild(chain, exit_code, output_path)


if __name__ == "__main__":
    omit_schedules()
    run_check(check_omission_paused_minority)
