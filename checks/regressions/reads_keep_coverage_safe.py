"""P20: a node audits periodically and leaves `safe`, also while a client retries a read of the endangered history.

After a good audit, 90 of 120 holders are killed, so no epoch can be rebuilt. A client retries one stream of old blocks,
as an indexer does. The verdict must change within 8 audit intervals. With CISTERN_CONTROL=1 there is no client.
"""

import threading
import time
from pathlib import Path

from durability_support import IS_CONTROL, log_progress, require_nodes
from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    run_long_check,
    use_tmpfs,
    wait_until,
)

HOLDER_COUNT, REMAINING_HOLDER_COUNT, MIN_SAVED_SLICES = 120, 30, 90
AUDIT_INTERVAL_S = 15
STATUS_FIELDS = ("coverage_verdict", "audit_count", "is_auditing", "live_slice_count", "coverage_alarm")


def retry_stream(observer: Node) -> None:
    while True:
        response = observer.send_request("GET", "/v1/blocks?from=0&until=1000", timeout_s=300)
        log_progress("stream:", response.status_code, response.error, len(response.body))
        time.sleep(1)


@use_tmpfs()
def check_verdict_beside_reads() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=16_384, epoch_bytes=8 << 20).generate_history(1025)
    chain.genesis_path.write_text(chain.genesis_path.read_text() + f"min_saved_slices = {MIN_SAVED_SLICES}\n")
    observer, *holders = nodes = [Node(chain.genesis_path) for _ in range(1 + HOLDER_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    for node in nodes:
        node.seed_addresses = [seed.listen_address for seed in holders[:3]]
        node.start_process(*(("--audit-interval-s", AUDIT_INTERVAL_S) if node is observer else ()))
    require_nodes(nodes, 60)
    observer.require_status(120, coverage_verdict="safe", coverage_alarm=None, is_auditing=False)

    for holder in holders[REMAINING_HOLDER_COUNT:]:
        holder.kill_process()
    start_time = time.monotonic()
    if not IS_CONTROL:
        threading.Thread(target=retry_stream, args=(observer,), daemon=True).start()
    has_changed = wait_until(
        lambda: observer.get_status().get("coverage_verdict", "safe") != "safe", 8 * AUDIT_INTERVAL_S
    )
    return Verdict(
        has_changed, f"after {time.monotonic() - start_time:.0f} s: {observer.format_status(*STATUS_FIELDS)}"
    )


if __name__ == "__main__":
    run_long_check(check_verdict_beside_reads, 400)
