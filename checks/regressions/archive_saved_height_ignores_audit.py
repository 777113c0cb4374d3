"""`saved_height` falls while an audit finds its epochs at risk (docs/durability.md), and that verdict outlasts a
restart (docs/monitoring.md).

An archive's node finds its epoch saved on 8 volunteers, which then all leave for good. The operator runs `cistern
coverage --audit`, as docs/known-issues.md advises before a ledger is pruned, and restarts the node without `--archive`.
With CISTERN_CONTROL=1 that restart precedes the audit too.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, get_binary_path, require_condition, run_check, use_tmpfs
from operator_support import run_command
from volunteer_support import IS_CONTROL, generate_key, require_nodes, start_volunteers, write_genesis

BODY_BYTES, EPOCH_BLOCK_COUNT = 200_000, 100
FIELD_NAMES = ("coverage_verdict", "saved_height", "coverage_alarm")


def is_risk_reported(node: Node) -> bool:
    return node.has_status(coverage_verdict="at_risk", saved_height=None)


@use_tmpfs()
def check_saved_height() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=BODY_BYTES * EPOCH_BLOCK_COUNT)
    chain.generate_history(EPOCH_BLOCK_COUNT + 2)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")], slice_count=256, min_saved_slices=5)
    node, options = Node(genesis_path), ("--slice-id=255", "--manifest-key=0.key")
    node.start_process(*options, "--archive", chain.write_records(Path("archive.blocks"), chain.heights))
    node.require_status(manifest_epoch_count=1)
    volunteers = start_volunteers(genesis_path, [node], 8)
    require_nodes(volunteers, 60, ready=True, missing_slice_count=0)
    node.require_status(60, saved_height=EPOCH_BLOCK_COUNT - 1)
    for volunteer in volunteers:
        volunteer.delete_data()
    if IS_CONTROL:
        node.stop_process()
        node.start_process(*options).require_status()
    result = run_command([get_binary_path(), "coverage", "--audit", "--api", node.api_address], 90)
    require_condition(node.has_status(coverage_verdict="at_risk"), f"the audit has found no risk: {result}")
    is_reported, audited = is_risk_reported(node), node.format_status(*FIELD_NAMES)
    node.stop_process()
    node.start_process(*options).require_status(header_height=chain.heights[-1])
    return Verdict(
        is_reported and is_risk_reported(node),
        f"after the audit: {audited}; after the restart without --archive: {node.format_status(*FIELD_NAMES)}",
    )


if __name__ == "__main__":
    run_check(check_saved_height)
