"""A joiner whose own link needs 13 s for each slice copies its slices at about the rate of that link.

A rebuild beside the copy would take the link from it. With CISTERN_CONTROL=1, the link needs 4 s for each slice.
"""

import time
from pathlib import Path

from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    require_condition,
    run_long_check,
    start_network,
    use_tmpfs,
    wait_until,
)
from liar_support import count_manifests, sign_manifests
from mock_peer import IS_CONTROL

NODE_COUNT = 110
EPOCH_BLOCK_COUNT = 256
EPOCH_COUNT = 5
JOINER_COUNT = 8
JOIN_TIMEOUT_S = 170


@use_tmpfs()
def check_join_time() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 18, epoch_bytes=EPOCH_BLOCK_COUNT << 18)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes, archive_path)
    seed_addresses = start_network(nodes)
    sign_manifests(chain, archive_path, nodes[0])
    is_spread = wait_until(lambda: count_manifests(nodes[-1]) == EPOCH_COUNT, 30)
    require_condition(is_spread, f"the holder has {count_manifests(nodes[-1])} manifests")

    joiners = [Node(chain.genesis_path, seed_addresses) for _ in range(JOINER_COUNT)]
    start_time, download_limit = time.monotonic(), "200KB/s" if IS_CONTROL else "60KB/s"
    for index, joiner in enumerate(joiners):
        joiner.start_process("--slice-id", NODE_COUNT - 1 - index, "--download-limit", download_limit)
    have_joined = wait_until(
        lambda: all(joiner.has_status(ready=True, missing_slice_count=0) for joiner in joiners), JOIN_TIMEOUT_S
    )
    missing_counts = [joiner.get_status().get("missing_slice_count") for joiner in joiners]
    return Verdict(have_joined, f"after {time.monotonic() - start_time:.0f} s: {missing_counts=}")


if __name__ == "__main__":
    run_long_check(check_join_time, 400)
