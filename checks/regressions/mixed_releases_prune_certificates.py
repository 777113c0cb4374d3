"""A network in which every second node runs 6f1e2f3 saves and prunes certificates, and newcomers of both get them all.

Neither release alone has the 110 holders that save a bundle. Requires the binary directory of 6f1e2f3 in
CISTERN_RELEASED_BINARIES. With CISTERN_CONTROL=1, every node runs this release.
"""

import os
from collections.abc import Iterator, Sequence
from pathlib import Path

from durability_support import IS_CONTROL, log_progress, start_nodes, summarize_statuses, wait_for_nodes
from harness import (
    Chain,
    CustomCommandNode,
    Node,
    Verdict,
    import_distinct_slices,
    require_condition,
    run_long_check,
    use_tmpfs,
)
from released_versions import check_rebuild

NODE_COUNT = 140
PRUNING_OPTIONS = ("--min-saved-slices", 110)
BLOCK_COUNT = 5200
MAX_UNPRUNED_BYTES = 256 << 10
MIN_CODED_COUNT = 3000


def create_node(chain: Chain, is_released: bool, seed_addresses: Sequence[str] = ()) -> Node:
    path = Path(os.environ.get("CISTERN_RELEASED_BINARIES", ""), "cistern")
    require_condition(path.is_file(), "set CISTERN_RELEASED_BINARIES to the binary directory of 6f1e2f3")
    node = CustomCommandNode(chain.genesis_path, seed_addresses)
    return node.set_base_command(str(path)) if is_released and not IS_CONTROL else node


def check_pruning(label: str, nodes: Sequence[Node]) -> Iterator[str]:
    has_pruned = wait_for_nodes(
        nodes,
        lambda status: (
            status["coded_certificate_count"] >= MIN_CODED_COUNT
            and status["unsaved_certificate_bytes"] <= MAX_UNPRUNED_BYTES
            and status["history_verified"]
            and status["banned_peer_count"] == 0
        ),
        150,
    )
    summary = summarize_statuses(nodes, "coded_certificate_count", "history_verified", "banned_peer_count")
    log_progress(f"{label}: {summary}")
    if not has_pruned:
        yield f"{label}: {summary}"


@use_tmpfs()
def check_mixed_releases() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=2048, epoch_bytes=5 << 20).generate_history(BLOCK_COUNT)
    nodes = [create_node(chain, is_released=index % 2 == 1) for index in range(NODE_COUNT)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    seed_addresses = [node.listen_address for node in nodes[:4]]
    start_nodes(nodes, seed_addresses, *PRUNING_OPTIONS)
    errors = list(check_pruning("importers", nodes))
    for is_released in (False, True):
        newcomer = create_node(chain, is_released, seed_addresses)
        errors += check_rebuild(f"rebuild, {is_released=}", chain, newcomer, chain.encode_records(chain.heights))
        log_progress(f"the rebuild with {is_released=} has ended")
    joiners = [create_node(chain, is_released, seed_addresses) for is_released in (False, True)]
    start_nodes(joiners, seed_addresses, *PRUNING_OPTIONS)
    errors += check_pruning("joiners", joiners)
    return Verdict(not errors, "; ".join(errors) or "both releases prune, and their newcomers get every certificate")


if __name__ == "__main__":
    run_long_check(check_mixed_releases, 480)
