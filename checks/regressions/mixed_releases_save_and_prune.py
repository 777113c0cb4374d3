"""A network of 6f1e2f3 in which every second node is upgraded saves and prunes, and newcomers of both releases rebuild.

A dense ledger takes no step. A sparse one saves an epoch before the changelog's step, and another after it. Neither
release alone has the 110 holders that save an epoch or a bundle. Requires the binary directory of 6f1e2f3 in
CISTERN_RELEASED_BINARIES.
"""

import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from durability_support import (
    ValidatorChain,
    log_progress,
    map_parallel,
    start_nodes,
    summarize_statuses,
    wait_for_nodes,
)
from harness import (
    Chain,
    Node,
    Verdict,
    get_unix_time_ms,
    import_distinct_slices,
    run_long_check,
    use_tmpfs,
    wait_until,
)
from released_versions import check_rebuild, compare_records, create_node, delete_nodes, read_records

RELEASE = "6f1e2f3"
NODE_COUNT = 140
PRUNING_OPTIONS = ("--min-saved-slices", 110)
BODY_BYTES = 8192
EPOCH_BLOCK_COUNT = 640
# Each ends with a certified block, and the last two seal one epoch each.
IMPORTED_HEIGHTS, FIRST_POSTED_HEIGHTS, LAST_POSTED_HEIGHTS = range(1924), range(1924, 2566), range(2566, 3208)
MAX_UNPRUNED_BYTES = 256 << 10
PRUNE_TIMEOUT_S = 180


def check_pruning(chain: Chain, nodes: Sequence[Node], heights: range) -> Iterator[str]:
    """Each of `nodes` must have pruned the bodies of the epoch that `heights` seal, and hold shards of certificates."""
    sealed_height = heights.stop // EPOCH_BLOCK_COUNT * EPOCH_BLOCK_COUNT - 1
    expected_fields = {"held_height": heights[-1], "unsaved_epoch_count": 0, "banned_peer_count": 0}
    has_saved = wait_for_nodes(
        nodes,
        lambda status: (
            expected_fields.items() <= status.items()
            and status["sealed_bytes"] > sealed_height * chain.body_bytes
            and status["coded_certificate_count"] > 0
            and status["unsaved_certificate_bytes"] <= MAX_UNPRUNED_BYTES
        ),
        PRUNE_TIMEOUT_S,
    )

    def get_max_directory_bytes() -> int:
        sizes = subprocess.run(
            ["du", "-sb", *(node.data_directory for node in nodes)], capture_output=True, check=False
        )
        return max(int(line.split()[0]) for line in sizes.stdout.splitlines())

    has_pruned = has_saved and wait_until(
        lambda: get_max_directory_bytes() < EPOCH_BLOCK_COUNT * BODY_BYTES, PRUNE_TIMEOUT_S
    )
    summary = summarize_statuses(nodes, *expected_fields, "coded_certificate_count", "unsaved_certificate_bytes")
    log_progress(f"after {heights}: directories have up to {get_max_directory_bytes()} bytes, {summary}")
    if not has_pruned:
        yield f"after {heights}: {has_saved=}, {summary}"


def find_errors(certificate_interval: int) -> Iterator[str]:
    # Both ledgers have the same certificate bytes, which exceed the storage cap.
    chain = ValidatorChain(
        validator_count=4 * certificate_interval,
        signature_count=3 * certificate_interval,
        block_interval_ms=600_000,
        body_bytes=BODY_BYTES,
        epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES,
    )
    chain.has_schedule = False
    first_timestamp_ms = get_unix_time_ms() - LAST_POSTED_HEIGHTS.stop * chain.block_interval_ms
    for height in range(LAST_POSTED_HEIGHTS.stop):
        chain.append_block(first_timestamp_ms, is_certified=height % certificate_interval == 0 or height % 256 == 0)
    nodes = [create_node(chain, RELEASE) for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), IMPORTED_HEIGHTS))
    upgraded_nodes = [node.set_base_command() for node in nodes[::2]]
    seed_addresses = [node.listen_address for node in nodes[:4]]
    start_nodes(nodes, seed_addresses, *PRUNING_OPTIONS)
    nodes[11].load_blocks(chain, FIRST_POSTED_HEIGHTS)
    yield from check_pruning(chain, nodes, FIRST_POSTED_HEIGHTS)

    genesis_path = chain.genesis_path
    if certificate_interval > 1:
        source = upgraded_nodes[-1].require_status(60, history_verified=True)
        schedule = subprocess.check_output(source.build_command("certificate-schedule"))
        genesis_path = Path("scheduled.toml")
        genesis_path.write_bytes(chain.genesis_path.read_bytes() + schedule)
        map_parallel(Node.stop_process, upgraded_nodes)
        for node in upgraded_nodes:
            node.genesis_path = genesis_path
        start_nodes(upgraded_nodes, seed_addresses, *PRUNING_OPTIONS)
    nodes[10].load_blocks(chain, LAST_POSTED_HEIGHTS)
    yield from check_pruning(chain, nodes, LAST_POSTED_HEIGHTS)

    records = chain.encode_records(chain.heights)
    yield from check_rebuild("rebuild of this release", chain, Node(genesis_path, seed_addresses), records)
    yield from check_rebuild(f"rebuild of {RELEASE}", chain, create_node(chain, RELEASE, seed_addresses), records)
    for node in nodes[-2:]:
        yield from compare_records(f"{node.data_directory}", chain, read_records(node, chain.heights), records)
    delete_nodes(nodes)


@use_tmpfs()
def check_mixed_releases() -> Verdict:
    errors = [f"interval {interval}: {error}" for interval in (3, 1) for error in find_errors(interval)]
    return Verdict(not errors, "; ".join(errors) or "both ledgers are saved and pruned, and both releases rebuild them")


if __name__ == "__main__":
    run_long_check(check_mixed_releases, 900)
