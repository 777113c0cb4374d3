"""The coverage alarm stays raised at 170 live slices, although 80 liars change from refusing samples to being busy.

No slice is added after the alarm, and the script requests no further audit. With CISTERN_CONTROL=1 the liars keep
refusing.
"""

import time
from pathlib import Path

import staggered_liars_hide_alarm
from durability_support import IS_CONTROL, log_progress
from harness import (
    Chain,
    Ed25519PrivateKey,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    require_condition,
    run_long_check,
    run_tool,
    start_network,
    use_tmpfs,
    wait_until,
)
from mock_peer import Parser, start_task
from staggered_liars_hide_alarm import HONEST_HOLDER_COUNT, LIAR_COUNT, Liar, LiarConnection, run_liar

OBSERVATION_S = 75
STATUS_FIELDS = ("audit_count", "live_slice_count", "coverage_margin", "coverage_alarm")


class SwitchingLiarConnection(LiarConnection):
    """Refuses samples as unavailable, or as busy once `is_busy` is set."""

    is_busy = False

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if self.is_busy:
            super().handle_request(request_id, kind, parser)
        else:
            self.send_refusal(request_id)


@use_tmpfs()
def check_inconclusive_audit_ends_alarm() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=16_384, epoch_bytes=8 << 20).generate_history(513)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    nodes = [Node(chain.genesis_path) for _ in range(HONEST_HOLDER_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes, archive_path)
    observer = Node(chain.genesis_path, start_network(nodes)).import_archive(archive_path, 1000)
    observer.start_process().require_status()
    # Dials of the other nodes would overload the liars' event loop.
    rule = f"ip daddr 127.66.0.0/16 ip saddr != {observer.api_host} tcp dport 7410 reject with tcp reset"
    run_tool("nft", f"table ip liars {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
    staggered_liars_hide_alarm.LiarConnection = SwitchingLiarConnection
    liars = [
        Liar(f"127.66.{index}.1:7410", 500 + index, Ed25519PrivateKey.generate(), 0) for index in range(LIAR_COUNT)
    ]
    futures = [start_task(run_liar(liar, observer)) for liar in liars]
    wait_until(lambda: observer.get_status().get("known_address_count", 0) >= HONEST_HOLDER_COUNT + LIAR_COUNT, 30)

    observer.send_request("POST", "/v1/audits")

    def has_sampled_alarm() -> bool:
        status = observer.get_status()
        return bool(status.get("coverage_alarm") and status["live_slice_count"] and not status["is_auditing"])

    require_condition(wait_until(has_sampled_alarm, 120), f"no alarm: {observer.format_status(*STATUS_FIELDS)}")
    log_progress(observer.format_status(*STATUS_FIELDS))
    SwitchingLiarConnection.is_busy = not IS_CONTROL
    start_time = time.monotonic()
    has_alarm_ended = wait_until(lambda: observer.has_status(coverage_alarm=None), OBSERVATION_S)
    require_condition(not any(future.done() for future in futures), "a liar's task has ended")
    return Verdict(
        not has_alarm_ended,
        f"{time.monotonic() - start_time:.0f} s after the alarm: {observer.format_status(*STATUS_FIELDS)}",
    )


if __name__ == "__main__":
    run_long_check(check_inconclusive_audit_ends_alarm, 400)
