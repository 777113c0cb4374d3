"""P21 and P66: the drain of a node with `--max-connections 64` ends in a saved network of copied slices.

96 honest volunteers have copied their slices. A node that has encoded its own must rebuild and prove all three epochs
to leave. With CISTERN_CONTROL=1 it has no limit on connections.
"""

from pathlib import Path

from durability_support import IS_CONTROL, ValidatorChain, require_nodes
from harness import Node, Verdict, get_unix_time_ms, run_long_check, use_tmpfs
from retention_support import run_drain
from volunteer_support import generate_key, start_volunteers, write_genesis

VOLUNTEER_COUNT, MIN_SAVED_SLICES, SLICE_COUNT = 96, 87, 256
BODY_BYTES, EPOCH_BLOCK_COUNT, EPOCH_COUNT = 32_768, 300, 3
BLOCK_COUNT, DRAIN_TIMEOUT_S = EPOCH_COUNT * EPOCH_BLOCK_COUNT + 10, 180


@use_tmpfs()
def check_drain() -> Verdict:
    chain = ValidatorChain(
        validator_count=12,
        signature_count=9,
        block_interval_ms=600_000,
        body_bytes=BODY_BYTES,
        epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES,
    )
    first_timestamp_ms = get_unix_time_ms() - BLOCK_COUNT * chain.block_interval_ms
    for _ in range(BLOCK_COUNT):
        chain.append_block(first_timestamp_ms)
    coding_values = {"min_saved_slices": MIN_SAVED_SLICES, "slice_count": SLICE_COUNT}
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")], **coding_values)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path)
    archive.start_process("--slice-id", SLICE_COUNT - 1, "--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(manifest_epoch_count=EPOCH_COUNT)
    volunteers = start_volunteers(genesis_path, [archive], VOLUNTEER_COUNT)
    require_nodes(volunteers, 120, ready=True, slice_epoch_count=EPOCH_COUNT)
    archive.require_status(60, saved_height=EPOCH_COUNT * EPOCH_BLOCK_COUNT - 1).stop_process()
    archive.seed_addresses = seed_addresses = [node.listen_address for node in volunteers[:3]]
    archive.start_process("--manifest-key", "0.key").require_status(ready=True)

    node = Node(genesis_path, seed_addresses).start_process("--slice-id", VOLUNTEER_COUNT, "--join", "rebuild")
    node.require_status(90, ready=True, slice_epoch_count=EPOCH_COUNT, coded_certificate_count=3 * 255).stop_process()
    node.start_process(*(() if IS_CONTROL else ("--max-connections", 64))).require_status(60, ready=True)
    result = run_drain(node, [], DRAIN_TIMEOUT_S)
    return Verdict(result.exit_code == 0, f"drain: {result}; {node.format_status('downloaded_bytes', 'audit_count')}")


if __name__ == "__main__":
    run_long_check(check_drain, 600)
