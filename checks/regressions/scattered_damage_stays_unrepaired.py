"""Nodes fetch damaged bodies again by themselves, also if no single peer has all that one lacks (P19).

Three nodes of a network that cannot save hold an epoch raw. Each has two of the same three bodies damaged, so every
body has an intact copy. With CISTERN_CONTROL=1 the third node has no damage.
"""

from harness import Chain, Node, Verdict, find_content, flip_bit, run_check, start_network, use_tmpfs, wait_until
from maintenance_support import IS_CONTROL, count_held_bodies
from operator_support import run_subcommand

DAMAGED_HEIGHTS = ((10, 20), (20, 30), () if IS_CONTROL else (10, 30))
EPOCH_BLOCK_COUNT = 96
REPAIR_TIMEOUT_S = 90


@use_tmpfs()
def check_repair() -> Verdict:
    chain = Chain(block_interval_ms=600_000, epoch_bytes=6 << 20).generate_history(2 * EPOCH_BLOCK_COUNT + 8)
    nodes = [Node(chain.genesis_path) for _ in DAMAGED_HEIGHTS]
    start_network(nodes)
    nodes[0].load_blocks(chain, chain.heights)
    for node in nodes:
        node.require_status(unsaved_epoch_count=2, slice_epoch_count=2, held_height=chain.heights[-1])
    for node, heights in zip(nodes, DAMAGED_HEIGHTS, strict=True):
        node.stop_process()
        for height in heights:
            location = find_content(node.data_directory / "raw", chain.get_body(height)[-64:])
            assert location
            flip_bit(*location)
        run_subcommand(node, "verify", "--drop-damaged")
    start_network(nodes)

    def count_bodies() -> list[int]:
        return [count_held_bodies(node, chain, range(EPOCH_BLOCK_COUNT)) for node in nodes]

    is_repaired = wait_until(lambda: all(node.has_status(local_error=None) for node in nodes), REPAIR_TIMEOUT_S)
    return Verdict(is_repaired, f"body_counts={count_bodies()}, {nodes[0].format_status('local_error')}")


if __name__ == "__main__":
    run_check(check_repair)
