"""A node that proves an epoch saved and prunes it raises no `coverage_alarm` from an audit of the smaller network.

The observer holds an epoch raw and audits it beside 150 holders, which raises no alarm. The network then grows to 270
distinct slices, and the observer prunes the epoch. With CISTERN_CONTROL=1 it runs no audit before that.
"""

from pathlib import Path

from durability_support import IS_CONTROL, log_progress, start_nodes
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

INITIAL_NODE_COUNT = 150
FINAL_NODE_COUNT = 270
EPOCH_BLOCK_COUNT = 160
CLEAR_TIMEOUT_S = 120
FIELD_NAMES = ("saved_height", "unsaved_epoch_count", "audit_count", "coverage_margin", "coverage_alarm")


@use_tmpfs()
def check_prune_raises_stale_alarm() -> Verdict:
    chain = Chain(body_bytes=32_768, epoch_bytes=5 << 20).generate_history(EPOCH_BLOCK_COUNT + 10)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    nodes = [Node(chain.genesis_path) for _ in range(FINAL_NODE_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes, archive_path)
    observer = Node(chain.genesis_path).start_process("--slice-id", 1000).require_status()
    observer.load_blocks(chain, chain.heights).require_status(slice_epoch_count=1).stop_process()
    seed_addresses = start_network(nodes[:INITIAL_NODE_COUNT])
    start_nodes([observer], seed_addresses)
    wait_until(lambda: observer.get_status().get("connected_peer_count", 0) >= INITIAL_NODE_COUNT, 30)
    if not IS_CONTROL:
        observer.send_request("POST", "/v1/audits")
        observer.require_status(90, audit_count=1, is_auditing=False)
    observer.require_status(unsaved_epoch_count=1, coverage_alarm=None)
    log_progress("before the growth:", observer.format_status(*FIELD_NAMES))

    start_nodes(nodes[INITIAL_NODE_COUNT:], seed_addresses)
    observer.require_status(90, saved_height=EPOCH_BLOCK_COUNT - 1)
    is_pruned = wait_until(lambda: observer.get_status().get("stored_bytes", 2 << 20) < 2 << 20, 60)
    require_condition(is_pruned, f"the observer has not pruned: {observer.format_status('stored_bytes')}")
    has_no_alarm = wait_until(lambda: observer.has_status(coverage_alarm=None), CLEAR_TIMEOUT_S)
    return Verdict(has_no_alarm, observer.format_status("connected_peer_count", *FIELD_NAMES))


if __name__ == "__main__":
    run_long_check(check_prune_raises_stale_alarm, 400)
