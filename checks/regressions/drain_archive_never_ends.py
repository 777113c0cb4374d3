"""P21: the drain of a node that serves an archive ends once the network has saved that history.

The network starts as in docs/starting-a-network.md, and `verify --archive` exits 0. The archive node, which the ledger
has fed, is then drained to a volunteer. With CISTERN_CONTROL=1 it first restarts without `--archive`.
"""

from pathlib import Path

from durability_support import require_nodes
from harness import Chain, Node, Verdict, require_condition, run_long_check, use_tmpfs
from retention_support import run_drain
from volunteer_support import IS_CONTROL, generate_key, run_verify, start_volunteers, write_genesis

VOLUNTEER_COUNT = 100
MIN_SAVED_SLICES = 90
SEALED_BLOCK_COUNT = 64
DRAIN_TIMEOUT_S = 60


@use_tmpfs()
def check_drain_of_archive_node() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=32 << 20)
    chain.generate_history(SEALED_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")], min_saved_slices=MIN_SAVED_SLICES)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path).start_process("--slice-id", 1000, "--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(60, manifest_epoch_count=2)
    volunteers = start_volunteers(genesis_path, [archive], VOLUNTEER_COUNT)
    require_nodes(volunteers, 120, ready=True, missing_slice_count=0)
    archive.require_status(90, saved_height=SEALED_BLOCK_COUNT - 1)
    result = run_verify(genesis_path, archive, "--archive", archive_path)
    require_condition(result.exit_code == 0, f"verify --archive: {result}")
    if IS_CONTROL:
        archive.stop_process()
        archive.seed_addresses = [volunteers[0].listen_address]
        archive.start_process("--manifest-key", "0.key").require_status(ready=True)
    result = run_drain(archive, volunteers[:1], DRAIN_TIMEOUT_S)
    return Verdict(result.exit_code == 0, f"drain: {result}")


if __name__ == "__main__":
    run_long_check(check_drain_of_archive_node, 400)
