"""Replacements that restart during their join, and start before the raw holders, still wait for the unsaved epochs.

All six nodes of a site restart while three replacements fetch the raw epochs. The old nodes start 5 s after the
replacements. They leave once every replacement is `ready` and its `history_verification` is not `incomplete`. With
CISTERN_CONTROL=1 only the old nodes restart.
"""

import time
from pathlib import Path

from durability_support import (
    IS_CONTROL,
    log_progress,
    require_nodes,
    retire_node,
    start_nodes,
    summarize_statuses,
    wait_for_nodes,
)
from harness import Chain, Node, Verdict, require_condition, run_long_check, use_tmpfs
from liar_support import sign_manifests

NODE_COUNT = 3
EPOCH_COUNT = 12
EPOCH_BLOCK_COUNT = 256
BODY_BYTES = 65_536
UPLOAD_LIMIT = "10Mbit/s"
DOWNTIME_S = 5
FIELD_NAMES = ("ready", "history_verification", "unsaved_epoch_count", "not_ready_reason")


@use_tmpfs()
def check_site_restart_makes_joiners_ready() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    old_nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    new_nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    seed_addresses = [node.listen_address for node in old_nodes]
    for slice_id, node in enumerate(old_nodes):
        start_nodes([node], seed_addresses, "--slice-id", slice_id)
        node.load_blocks(chain, chain.heights)
    sign_manifests(chain, archive_path, old_nodes[0])
    require_nodes(old_nodes, 60, ready=True, unsaved_epoch_count=EPOCH_COUNT, manifest_epoch_count=EPOCH_COUNT)
    for node in old_nodes:
        node.stop_process()
        node.start_process("--upload-limit", UPLOAD_LIMIT).require_status(ready=True)

    for slice_id, node in enumerate(new_nodes):
        start_nodes([node], seed_addresses, "--slice-id", slice_id)
    require_nodes(new_nodes, 60, slice_epoch_count=EPOCH_COUNT, held_height=chain.heights[-1])
    time.sleep(3)
    log_progress("the replacements have their slices:", summarize_statuses(new_nodes, *FIELD_NAMES))
    for node in old_nodes:
        node.stop_process()
    if not IS_CONTROL:
        for node in new_nodes:
            node.stop_process()
        start_nodes(new_nodes, seed_addresses)
    time.sleep(DOWNTIME_S)
    start_nodes(old_nodes, seed_addresses, "--upload-limit", UPLOAD_LIMIT)
    require_nodes(new_nodes, 30, connected_peer_count=2 * NODE_COUNT - 1)
    has_joined = wait_for_nodes(
        new_nodes, lambda status: status["ready"] and status["history_verification"] != "incomplete", 180
    )
    summary = summarize_statuses(new_nodes, *FIELD_NAMES)
    require_condition(has_joined, f"the replacements are not ready: {summary}")
    log_progress("the old nodes leave:", summary)
    for node in old_nodes:
        retire_node(node, new_nodes)

    newcomer, output_path = Node(chain.genesis_path, [node.listen_address for node in new_nodes]), Path("output.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=40)
    comparison = chain.compare_file(output_path)
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(len(chain.blocks)),
        f"the replacements were ready with unsaved_epoch_count={summary['unsaved_epoch_count']} of {EPOCH_COUNT}; "
        f"rebuild: {result}, {comparison} of {len(chain.blocks)} blocks",
    )


if __name__ == "__main__":
    run_long_check(check_site_restart_makes_joiners_ready, 400)
