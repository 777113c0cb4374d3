"""P20: the verdict `at_risk` has an alarm, and both outlast a restart (docs/monitoring.md, Coverage).

After a good audit, 90 of 120 holders are paused, and the operator requests three audits in a row. A fourth follows
after 3 minutes, unless the verdict has become `at_risk` without it. With CISTERN_CONTROL=1 it always does.
"""

import signal
from pathlib import Path

from durability_support import IS_CONTROL, log_progress, require_nodes
from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    require_condition,
    run_long_check,
    use_tmpfs,
    wait_until,
)

HOLDER_COUNT, RUNNING_HOLDER_COUNT, MIN_SAVED_SLICES = 120, 30, 90
STATUS_FIELDS = ("coverage_verdict", "audit_count", "live_slice_count", "coverage_alarm")


def run_audit(observer: Node) -> None:
    audit_count = observer.get_status()["audit_count"]
    observer.send_request("POST", "/v1/audits")
    has_ended = wait_until(lambda: observer.has_status(audit_count=audit_count + 1), 120)
    require_condition(has_ended, "an audit exceeded 120 s")
    log_progress(observer.format_status(*STATUS_FIELDS))


@use_tmpfs()
def check_alarm() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=16_384, epoch_bytes=8 << 20).generate_history(513)
    chain.genesis_path.write_text(chain.genesis_path.read_text() + f"min_saved_slices = {MIN_SAVED_SLICES}\n")
    observer, *holders = nodes = [Node(chain.genesis_path) for _ in range(1 + HOLDER_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    for node in nodes:
        node.seed_addresses = [seed.listen_address for seed in holders[:3]]
        node.start_process()
    require_nodes(nodes, 60)
    observer.require_status(120, coverage_verdict="safe", coverage_alarm=None, is_auditing=False)

    for holder in holders[RUNNING_HOLDER_COUNT:]:
        holder.process.send_signal(signal.SIGSTOP)
    for _ in range(3):
        run_audit(observer)
    is_at_risk = wait_until(lambda: observer.has_status(coverage_verdict="at_risk"), 185)
    if IS_CONTROL or not is_at_risk:
        run_audit(observer)
    has_alarm, status_text = not observer.has_status(coverage_alarm=None), observer.format_status(*STATUS_FIELDS)
    observer.stop_process()
    observer.start_process().require_status()
    is_correct = has_alarm and observer.has_status(coverage_verdict="at_risk")
    return Verdict(is_correct, f"{status_text}; after a restart: {observer.format_status(*STATUS_FIELDS)}")


if __name__ == "__main__":
    run_long_check(check_alarm, 600)
