"""Replacements that outnumber the raw holders have the unsaved epochs once those are drained.

Six replacements copy their slices from three old nodes, and then from one. Each node has a /24 of its own. The check
records `unsaved_epoch_count` of each replacement after the old nodes have stopped. With CISTERN_CONTROL=1 there is one
replacement.
"""

from pathlib import Path

from durability_support import IS_CONTROL, log_progress, require_nodes, retire_node, start_nodes
from harness import Chain, Node, Verdict, run_long_check, use_tmpfs
from liar_support import sign_manifests

REPLACEMENT_COUNT = 1 if IS_CONTROL else 6
EPOCH_COUNT = 12
EPOCH_BLOCK_COUNT = 256
BODY_BYTES = 65_536
UPLOAD_LIMIT = "50Mbit/s"
JOIN_TIMEOUT_S = 240


def replace_nodes(chain: Chain, archive_path: Path, old_node_count: int) -> list[int]:
    """Returns the number of raw epochs with which each replacement became ready."""
    addresses = [f"127.{10 + old_node_count}.{index}.1:7410" for index in range(old_node_count + REPLACEMENT_COUNT)]
    seed_addresses = addresses[:old_node_count]
    nodes = [Node(chain.genesis_path, listen_address=address) for address in addresses]
    old_nodes, new_nodes = nodes[:old_node_count], nodes[old_node_count:]
    for slice_id, node in enumerate(old_nodes):
        start_nodes([node], seed_addresses if old_node_count > 1 else [], "--slice-id", slice_id)
        node.load_blocks(chain, chain.heights)
    sign_manifests(chain, archive_path, old_nodes[0])
    require_nodes(old_nodes, 60, ready=True, unsaved_epoch_count=EPOCH_COUNT, manifest_epoch_count=EPOCH_COUNT)
    for node in old_nodes:
        node.stop_process()
        node.start_process("--upload-limit", UPLOAD_LIMIT).require_status(ready=True)

    for index, node in enumerate(new_nodes):
        start_nodes([node], seed_addresses, "--slice-id", index % old_node_count)
    require_nodes(new_nodes, JOIN_TIMEOUT_S, ready=True)
    for node in old_nodes:
        retire_node(node, new_nodes)
    raw_counts = [node.get_status()["unsaved_epoch_count"] for node in new_nodes]
    for node in new_nodes:
        node.stop_process()
    log_progress(f"{old_node_count} raw holders:", raw_counts)
    return sorted(raw_counts)


@use_tmpfs()
def check_minority_raw_holders_not_awaited() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    raw_counts = {count: replace_nodes(chain, archive_path, count) for count in (3, 1)}
    return Verdict(
        all(min(counts) == EPOCH_COUNT for counts in raw_counts.values()),
        f"raw epochs of {EPOCH_COUNT} after the drains, by the number of raw holders: {raw_counts}",
    )


if __name__ == "__main__":
    run_long_check(check_minority_raw_holders_not_awaited, 600)
