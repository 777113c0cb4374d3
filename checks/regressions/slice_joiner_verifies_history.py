"""With `--verify-history`, a slice joiner ends with the assurance of a rebuild, and keeps only its slice.

The joiner copies its slice under a manifest key, and restarts with the option. No peer holds the epochs raw.
"""

import json
import subprocess
from pathlib import Path

from durability_support import require_nodes, start_nodes
from harness import (
    Chain,
    Node,
    Verdict,
    get_binary_path,
    import_distinct_slices,
    run_long_check,
    update_schedule,
    use_tmpfs,
    wait_until,
)

NODE_COUNT = 140
EPOCH_COUNT = 2
SAVING_OPTIONS = ("--min-saved-slices", 130)
FIELD_NAMES = ("history_verification", "copied_epoch_count", "slice_epoch_count", "stored_bytes")


@use_tmpfs()
def check_verification() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 19, epoch_bytes=16 << 20).generate_history(65)
    public_key = subprocess.check_output([get_binary_path(), "generate-key", "0.key"], text=True).strip()
    genesis_path, genesis_text = Path("keys.toml"), update_schedule(chain.genesis_path).read_text()
    genesis_path.write_text(f"{genesis_text}\n[manifests]\nkeys = {json.dumps([public_key])}\n")
    signer, *holders = nodes = [Node(genesis_path) for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    seed_addresses = [node.listen_address for node in nodes[:3]]
    start_nodes(holders, seed_addresses, *SAVING_OPTIONS)
    start_nodes([signer], seed_addresses, *SAVING_OPTIONS, "--manifest-key", "0.key")
    require_nodes(nodes, 180, manifest_epoch_count=EPOCH_COUNT)

    joiner = Node(genesis_path, seed_addresses).start_process(*SAVING_OPTIONS, "--slice-id", 1)
    joiner.require_status(60, ready=True, copied_epoch_count=EPOCH_COUNT, history_verified=False).stop_process()
    joiner.start_process(*SAVING_OPTIONS, "--verify-history", "100Mbit/s").require_status()
    is_verified = wait_until(lambda: joiner.has_status(history_verified=True, copied_epoch_count=0), 90)
    is_pruned = wait_until(lambda: joiner.get_status()["stored_bytes"] < 8 << 20, 60)
    return Verdict(is_verified and is_pruned, joiner.format_status(*FIELD_NAMES))


if __name__ == "__main__":
    run_long_check(check_verification, 400)
