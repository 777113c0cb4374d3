"""One unreachable seed does not delay the readiness of a slice joiner that has dialed several holders of its subnet.

Six holders in one /24 keep only imported slices. The joiner's seeds are three of them and one unused address of that
/24. With CISTERN_CONTROL=1 the unused address is in another /24.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, log_progress, start_nodes
from harness import Chain, Node, Verdict, import_distinct_slices, run_long_check, use_tmpfs, wait_until
from liar_support import sign_manifests

READY_TIMEOUT_S = 40


@use_tmpfs()
def check_readiness() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=65_536, epoch_bytes=256 * 65_536).generate_history(2 * 256 + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    holders = [Node(chain.genesis_path, listen_address=f"127.9.0.{index + 1}:7410") for index in range(6)]
    import_distinct_slices(holders, archive_path)
    seed_addresses = [node.listen_address for node in holders[:3]]
    start_nodes(holders, seed_addresses)
    sign_manifests(chain, archive_path, holders[0])
    for node in holders:
        node.require_status(ready=True, manifest_epoch_count=2)
    dead_address = "127.9.1.99:7410" if IS_CONTROL else "127.9.0.99:7410"
    joiner = Node(chain.genesis_path, seed_addresses, listen_address="127.9.0.50:7410")
    observations, is_correct = [], True
    for phase in ("join", "restart"):
        started_at = time.monotonic()
        joiner.start_process("--slice-id", 0, "--peer", dead_address)
        is_correct &= wait_until(lambda: joiner.has_status(ready=True), READY_TIMEOUT_S)
        status = joiner.format_status("ready", "not_ready_reason", "connected_peer_count", "slice_epoch_count")
        observations.append(f"{phase}: {time.monotonic() - started_at:.0f} s, {status}")
        log_progress(observations[-1])
        joiner.stop_process()
    return Verdict(is_correct, "; ".join(observations))


if __name__ == "__main__":
    run_long_check(check_readiness, 400)
