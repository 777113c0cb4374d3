"""A joiner rebuilds its slice from fast peers if the only holder of that slice takes about 40 s for each epoch.

With CISTERN_CONTROL=1, that holder has no upload limit.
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

NODE_COUNT = 130
EPOCH_BLOCK_COUNT = 128
EPOCH_COUNT = 5
JOIN_TIMEOUT_S = 90


@use_tmpfs()
def check_join_time() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 18, epoch_bytes=EPOCH_BLOCK_COUNT << 18)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 2)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    *nodes, sole_holder = [Node(chain.genesis_path) for _ in range(NODE_COUNT + 1)]
    disable_raw_imports()
    import_distinct_slices([*nodes, sole_holder], archive_path)
    sole_holder.seed_addresses = start_network(nodes)
    sole_holder.start_process(*([] if IS_CONTROL else ["--upload-limit", "10KB/s"])).require_status()
    sign_manifests(chain, archive_path, nodes[0])
    is_spread = wait_until(lambda: count_manifests(sole_holder) == EPOCH_COUNT, 30)
    require_condition(is_spread, f"the sole holder has {count_manifests(sole_holder)} manifests")

    joiner, start_time = Node(chain.genesis_path, sole_holder.seed_addresses), time.monotonic()
    joiner.start_process("--slice-id", NODE_COUNT).require_status()
    has_joined = wait_until(lambda: joiner.has_status(ready=True, missing_slice_count=0), JOIN_TIMEOUT_S)
    status = joiner.format_status("missing_slice_count", "copied_epoch_count", "downloaded_bytes")
    return Verdict(has_joined, f"after {time.monotonic() - start_time:.0f} s: {status}")


if __name__ == "__main__":
    run_long_check(check_join_time, 300)
