"""`rebuild` exits 0 on a chain without optional certificates, although one of its three seeds stays paused.

It is omission_lasting_pause.py, except that the paused seed has no further certificate. Control: it is not paused.
"""

from pathlib import Path

from fault_support import BLOCK_COUNT, IS_CONTROL, pause_nodes, resume_nodes, start_sparse_nodes
from harness import Chain, Node, Verdict, run_check
from liar_support import declare_sparse_chain


def check_silent_seed_does_not_veto_rebuild() -> Verdict:
    chain = declare_sparse_chain(Chain(body_bytes=20_000).generate_history(BLOCK_COUNT))
    silent_seeds, nodes = start_sparse_nodes(chain, 1), start_sparse_nodes(chain, 2)
    if not IS_CONTROL:
        pause_nodes(silent_seeds)
    joiner = Node(chain.genesis_path, [node.listen_address for node in (*silent_seeds, *nodes)])
    output_path = Path("chain.blocks")
    result = joiner.run_rebuild("--output", output_path, timeout_s=50)
    resume_nodes(silent_seeds)
    comparison = chain.compare_file(output_path)
    return Verdict(result.exit_code == 0 and comparison.is_complete(BLOCK_COUNT), f"rebuild: {result}, {comparison}")


if __name__ == "__main__":
    run_check(check_silent_seed_does_not_veto_rebuild)
