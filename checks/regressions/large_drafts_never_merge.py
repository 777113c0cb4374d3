"""Two drafts of a manifest reach a quorum if their nodes connect over a minute after the signing.

Each has 55 of 150 signatures. With CISTERN_CONTROL=1, the nodes are connected during the signing.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, ValidatorChain
from harness import Node, Verdict, get_binary_path, run_long_check, run_tool, wait_until

KEYS_PER_NODE = 55
PARTITION_DURATION_S = 65
QUORUM_TIMEOUT_S = 190  # Three resends of each draft.


def sign_with_keys(chain: ValidatorChain, node: Node, archive_path: Path, validator_indices: range) -> None:
    arguments: list[str | Path] = ["--genesis", chain.genesis_path, "--api", node.api_address]
    for index in validator_indices:
        key_path = Path(f"validator-{index}.key")
        key_path.write_text(chain.validator_keys[index].private_bytes_raw().hex())
        arguments += ["--key", key_path]
    run_tool(get_binary_path(), "sign-manifests", *arguments, archive_path)


def check_draft_merge() -> Verdict:
    chain = ValidatorChain(
        validator_count=150, signature_count=101, block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=32 << 20
    ).generate_history(34)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    nodes = [Node(chain.genesis_path).import_archive(archive_path, slice_id) for slice_id in range(3)]
    *signing_nodes, relay = nodes
    relay.seed_addresses = [node.start_process().require_status().listen_address for node in signing_nodes]
    if IS_CONTROL:
        relay.start_process().require_status(connected_peer_count=2)
    for index, node in enumerate(signing_nodes):
        sign_with_keys(chain, node, archive_path, range(index * KEYS_PER_NODE, (index + 1) * KEYS_PER_NODE))
    if not IS_CONTROL:
        time.sleep(PARTITION_DURATION_S)
        relay.start_process().require_status(connected_peer_count=2)
    has_quorum = wait_until(lambda: relay.has_status(manifest_epoch_count=1), QUORUM_TIMEOUT_S)
    statuses = [node.format_status("connected_peer_count", "manifest_epoch_count") for node in signing_nodes]
    return Verdict(has_quorum, f"{has_quorum=}; {'; '.join(statuses)}")


if __name__ == "__main__":
    run_long_check(check_draft_merge, 330)
