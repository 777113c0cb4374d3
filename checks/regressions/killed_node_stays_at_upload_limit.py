"""A node that was killed at its `--monthly-upload-limit` has peers and serves again after a stop of 40 days.

Requires libfaketime, so only peers can confirm the date.
With CISTERN_CONTROL=1 the node gets SIGTERM instead of SIGKILL.
"""

import time
from pathlib import Path

from harness import Chain, Node, Verdict, require_condition, run_check, wait_until
from operator_support import IS_CONTROL

LIMIT_BYTES = 2_000_000
LIMIT_ARGUMENTS = ("--monthly-upload-limit", LIMIT_BYTES)
MAX_VISIT_COUNT = 150
RECOVERY_TIMEOUT_S = 45


def create_environment(day_count: int) -> dict[str, str]:
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return {"LD_PRELOAD": str(library_path), "FAKETIME": f"{day_count:+}d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def check_recovery() -> Verdict:
    chain = Chain(body_bytes=1 << 16).generate_history(60)
    source = Node(chain.genesis_path).start_process(*LIMIT_ARGUMENTS).require_status()
    source.load_blocks(chain, chain.heights)
    peer = Node(chain.genesis_path, [source.listen_address]).start_process()
    source.require_status(is_upload_paused=True)
    # The source compares its clock with the peer's every 10 s.
    time.sleep(12)
    for _ in range(MAX_VISIT_COUNT):
        if source.get_status()["monthly_uploaded_bytes"] >= LIMIT_BYTES - LIMIT_BYTES // 32:
            break
        peer.stop_process()
        peer.start_process().require_status()
        time.sleep(0.2)
    else:
        require_condition(False, f"the source's own traffic is too low: {source.format_status('uploaded_bytes')}")
    peer.stop_process()
    if IS_CONTROL:
        source.stop_process()
    else:
        source.kill_process()
    source.seed_addresses = [peer.listen_address]
    peer.start_process(environment=create_environment(40)).require_status()
    source.start_process(*LIMIT_ARGUMENTS, environment=create_environment(40)).require_status()
    has_resumed = wait_until(
        lambda: source.get_status()["uploaded_bytes"] > LIMIT_BYTES // 10 or source.has_status(is_upload_paused=False),
        RECOVERY_TIMEOUT_S,
    )
    status = source.format_status(
        "monthly_uploaded_bytes", "uploaded_bytes", "is_upload_paused", "connected_peer_count"
    )
    return Verdict(has_resumed, status)


if __name__ == "__main__":
    run_check(check_recovery)
