"""Replacements wait for the unsaved epochs of a sole raw holder that is not their seed.

Four replacements are each other's seeds, and the old node dials them. It leaves once all are ready. No importer and no
node of an earlier release takes part. With CISTERN_CONTROL=1 the old node is also a seed of the replacements.
"""

from pathlib import Path

from durability_support import IS_CONTROL, require_nodes, retire_node, start_nodes, summarize_statuses
from harness import Chain, Node, Verdict, run_long_check, use_tmpfs
from liar_support import sign_manifests

REPLACEMENT_COUNT = 4
EPOCH_COUNT = 4
EPOCH_BLOCK_COUNT = 256
BODY_BYTES = 65_536
UPLOAD_LIMIT = "40Mbit/s"


@use_tmpfs()
def check_undialed_raw_holder() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    old_node = Node(chain.genesis_path, listen_address="127.9.0.1:7410")
    start_nodes([old_node], [], "--slice-id", 0)
    old_node.load_blocks(chain, chain.heights)
    sign_manifests(chain, archive_path, old_node)
    old_node.require_status(ready=True, slice_epoch_count=EPOCH_COUNT, manifest_epoch_count=EPOCH_COUNT)
    old_node.stop_process()

    addresses = [f"127.10.{index}.1:7410" for index in range(REPLACEMENT_COUNT)]
    new_nodes = [Node(chain.genesis_path, listen_address=address) for address in addresses]
    start_nodes(new_nodes, addresses + ([old_node.listen_address] if IS_CONTROL else []), "--slice-id", 0)
    require_nodes(new_nodes, 30, connected_peer_count=REPLACEMENT_COUNT - 1)
    start_nodes([old_node], addresses, "--upload-limit", UPLOAD_LIMIT)
    require_nodes(new_nodes, 150, ready=True)
    summary = summarize_statuses(new_nodes, "unsaved_epoch_count", "history_verification")
    retire_node(old_node, new_nodes)

    output_path = Path("output.blocks")
    result = Node(chain.genesis_path, addresses).run_rebuild("--output", output_path, timeout_s=20)
    comparison = chain.compare_file(output_path)
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(len(chain.blocks)),
        f"the replacements were ready with {summary} of {EPOCH_COUNT} epochs; rebuild: {result}, {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_undialed_raw_holder, 300)
