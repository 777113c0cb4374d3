"""Twelve slice joiners with `--download-limit 40KB/s` copy their two slices of 1.5 MiB within `JOIN_TIMEOUT_S`.

Those take 79 s at that rate, and four fast nodes hold each id.
With CISTERN_CONTROL=1 the joiners have no download limit.
"""

import time
from pathlib import Path

from harness import (
    Chain,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    require_condition,
    run_long_check,
    run_tool,
    start_network,
    use_tmpfs,
    wait_until,
)
from home_link import create_remote_node
from liar_support import count_manifests, sign_manifests
from mock_peer import IS_CONTROL

DISTINCT_COUNT = 100
DUPLICATE_COUNT = 36
JOINER_COUNT = 12
SHARED_ID_COUNT = 12
JOINED_ID_COUNT = 5
EPOCH_BLOCK_COUNT = 512
EPOCH_COUNT = 2
JOIN_TIMEOUT_S = 230


@use_tmpfs()
def check_join_time() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 18, epoch_bytes=EPOCH_BLOCK_COUNT << 18)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 2)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    run_tool("ip", "route", "add", "local", "10.64.0.0/16", "dev", "lo")
    nodes = [create_remote_node(chain.genesis_path, index) for index in range(DISTINCT_COUNT + DUPLICATE_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes[:DISTINCT_COUNT], archive_path)
    for index, node in enumerate(nodes[DISTINCT_COUNT:]):
        node.import_archive(archive_path, index % SHARED_ID_COUNT)
    seed_addresses = start_network(nodes)
    sign_manifests(chain, archive_path, nodes[0])
    is_spread = wait_until(lambda: all(count_manifests(node) == EPOCH_COUNT for node in nodes), 60)
    require_condition(is_spread, "a holder lacks a manifest")

    joiners = [create_remote_node(chain.genesis_path, 200 + index, seed_addresses) for index in range(JOINER_COUNT)]
    limit_arguments, start_time = [] if IS_CONTROL else ["--download-limit", "40KB/s"], time.monotonic()
    for index, joiner in enumerate(joiners):
        joiner.start_process("--slice-id", SHARED_ID_COUNT - 1 - index % JOINED_ID_COUNT, *limit_arguments)
    have_joined = wait_until(
        lambda: all(joiner.has_status(slice_epoch_count=EPOCH_COUNT) for joiner in joiners), JOIN_TIMEOUT_S
    )
    slice_counts = [joiner.get_status().get("slice_epoch_count") for joiner in joiners]
    return Verdict(have_joined, f"after {time.monotonic() - start_time:.0f} s: {slice_counts=}")


if __name__ == "__main__":
    run_long_check(check_join_time, 600)
