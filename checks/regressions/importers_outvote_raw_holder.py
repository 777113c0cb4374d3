"""A replacement waits for the unsaved epochs of a sole raw holder, although four ready importers have only slices.

The raw holder leaves once the replacement is ready. With CISTERN_CONTROL=1 the importers do not start.
"""

from pathlib import Path

from durability_support import IS_CONTROL, require_nodes, retire_node, start_nodes
from harness import Chain, Node, Verdict, import_distinct_slices, run_long_check, use_tmpfs
from liar_support import sign_manifests

IMPORTER_COUNT = 0 if IS_CONTROL else 4
EPOCH_COUNT = 3
EPOCH_BLOCK_COUNT = 256
BODY_BYTES = 65_536
UPLOAD_LIMIT = "50Mbit/s"


@use_tmpfs()
def check_outvoted_raw_holder() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    addresses = [f"127.9.{index}.1:7410" for index in range(1 + IMPORTER_COUNT)]
    old_node, *importers = (Node(chain.genesis_path, listen_address=address) for address in addresses)
    start_nodes([old_node], [], "--slice-id", 0, "--upload-limit", UPLOAD_LIMIT)
    old_node.load_blocks(chain, chain.heights)
    sign_manifests(chain, archive_path, old_node)
    import_distinct_slices(importers, archive_path)
    start_nodes(importers, addresses)
    require_nodes([old_node, *importers], 30, ready=True, manifest_epoch_count=EPOCH_COUNT)

    new_node = Node(chain.genesis_path, listen_address="127.10.0.1:7410")
    start_nodes([new_node], addresses, "--slice-id", 0)
    require_nodes([new_node], 150, ready=True)
    status = new_node.format_status("unsaved_epoch_count", "history_verification")
    retire_node(old_node, [new_node])

    output_path = Path("output.blocks")
    result = Node(chain.genesis_path, [new_node.listen_address]).run_rebuild("--output", output_path, timeout_s=20)
    comparison = chain.compare_file(output_path)
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(len(chain.blocks)),
        f"the replacement was ready with {status} of {EPOCH_COUNT} epochs; rebuild: {result}, {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_outvoted_raw_holder, 300)
