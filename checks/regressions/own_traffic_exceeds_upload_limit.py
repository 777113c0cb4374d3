"""A node stays within a small `--monthly-upload-limit` while peers keep connecting, also with a wrong date.

It serves again once all nodes agree that 32 days have passed. Requires libfaketime. With CISTERN_CONTROL=1 one peer
connects once, and the date of the second start is right.
"""

import time
from pathlib import Path

from harness import Chain, Node, Verdict, run_check, wait_until
from operator_support import IS_CONTROL

LIMIT_BYTES = 400_000
LIMIT_ARGUMENTS = ("--monthly-upload-limit", LIMIT_BYTES)
VISIT_COUNT = 1 if IS_CONTROL else 40
RECOVERY_TIMEOUT_S = 60


def create_environment(day_count: int) -> dict[str, str]:
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return {"LD_PRELOAD": str(library_path), "FAKETIME": f"{day_count:+}d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def check_limit() -> Verdict:
    chain = Chain(body_bytes=1 << 16).generate_history(40)
    source = Node(chain.genesis_path)
    peer = Node(chain.genesis_path, [source.listen_address])
    uploaded_bytes = []
    source.start_process().require_status().load_blocks(chain, chain.heights)
    source.stop_process()
    for day_count, visit_count in ((0, 1), (0 if IS_CONTROL else 400, VISIT_COUNT)):
        source.start_process(*LIMIT_ARGUMENTS, environment=create_environment(day_count)).require_status()
        for _ in range(visit_count):
            peer.start_process().require_status()
            # The first peer stays until the source has compared their clocks.
            time.sleep(0.3 if uploaded_bytes else 12)
            peer.stop_process()
        uploaded_bytes.append(source.get_status()["uploaded_bytes"])
        source.stop_process()
    source.start_process(*LIMIT_ARGUMENTS, environment=create_environment(32)).require_status()
    peer.start_process(environment=create_environment(32))
    has_resumed = wait_until(lambda: source.get_status()["uploaded_bytes"] > LIMIT_BYTES // 2, RECOVERY_TIMEOUT_S)
    return Verdict(sum(uploaded_bytes) <= LIMIT_BYTES and has_resumed, f"{uploaded_bytes=}, {has_resumed=}")


if __name__ == "__main__":
    run_check(check_limit)
