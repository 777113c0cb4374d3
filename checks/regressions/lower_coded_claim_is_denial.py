"""A node with more certificates of an interval than its peers still awaits those that they keep only as shards.

The network has pruned the certificates of heights 1 to 42. A new node imports an archive of the same chain that has the
certificates of heights 100 to 249 instead, and runs `rebuild` on a home uplink. With CISTERN_CONTROL=1 that archive has
only those of heights 100 to 139, which are fewer than the network's.
"""

from pathlib import Path

from durability_support import IS_CONTROL, ValidatorChain, log_progress, require_nodes, start_nodes, write_archive
from harness import Node, Verdict, import_distinct_slices, require_condition, run_long_check, use_tmpfs

HOLDER_COUNT = 205
BLOCK_COUNT = 520
CODED_HEIGHTS = range(1, 43)  # 277 KB, which is more than the 256 KiB that a node leaves raw.
IMPORTED_HEIGHTS = range(100, 140 if IS_CONTROL else 250)


@use_tmpfs()
def check_lower_coded_claim_is_denial() -> Verdict:
    chain = ValidatorChain(
        validator_count=100, signature_count=100, block_interval_ms=600_000, body_bytes=16_384, epoch_bytes=8 << 20
    ).generate_history(BLOCK_COUNT)
    chain.has_schedule = False
    holders = [Node(chain.genesis_path) for _ in range(HOLDER_COUNT)]
    import_distinct_slices(holders, write_archive(chain.encode_sparse_records(chain.heights, CODED_HEIGHTS)))
    seed_addresses = [node.listen_address for node in holders[:3]]
    start_nodes(holders, seed_addresses)
    require_nodes(holders, 120, coded_certificate_count=len(CODED_HEIGHTS))
    log_progress("every node has pruned the certificates")

    newcomer, output_path = Node(chain.genesis_path, seed_addresses), Path("output.blocks")
    newcomer.import_archive(write_archive(chain.encode_sparse_records(chain.heights, IMPORTED_HEIGHTS)), HOLDER_COUNT)
    chain.has_schedule, chain.scheduled_heights = True, {*CODED_HEIGHTS, *IMPORTED_HEIGHTS}
    result = newcomer.run_rebuild("--upload-limit", "1Mbit/s", "--output", output_path, timeout_s=90)
    comparison = chain.compare_file(output_path)
    require_condition(comparison.is_complete(CODED_HEIGHTS.stop), f"rebuild: {result}, {comparison}")
    missing_heights = set(CODED_HEIGHTS) - set(chain.list_certified_heights(output_path.read_bytes()))
    return Verdict(
        result.exit_code == 0 and not missing_heights,
        f"rebuild: {result}, {comparison}; the output lacks {len(missing_heights)} of the {len(CODED_HEIGHTS)} "
        f"certificates of which all {HOLDER_COUNT} peers have a shard",
    )


if __name__ == "__main__":
    run_long_check(check_lower_coded_claim_is_denial, 400)
