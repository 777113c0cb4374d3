"""A stampede and a seal in a network in which every second holder and joiner runs 6f1e2f3.

The holders' uplinks are limited, and neither release alone has the slices for a rebuild or for a prune. Every
joiner must output the chain, no holder may lose readiness or ban a peer, and all must save the epoch that is sealed
meanwhile. Requires the binary directory of 6f1e2f3 in CISTERN_RELEASED_BINARIES.
"""

import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from durability_support import (
    get_statuses,
    log_progress,
    require_nodes,
    start_nodes,
    summarize_statuses,
    wait_for_nodes,
)
from harness import (
    Chain,
    Node,
    Verdict,
    get_unix_time_ms,
    import_distinct_slices,
    run_long_check,
    use_tmpfs,
    wait_until,
)
from released_versions import create_node

RELEASE = "6f1e2f3"
HOLDER_COUNT, JOINER_COUNT = 150, 16
OPTIONS = ("--min-saved-slices", 110, "--upload-limit", "1Mbit/s")
BODY_BYTES, BLOCK_INTERVAL_MS = 16_384, 3000
EPOCH_BLOCK_COUNT = 512
# Four epochs and a tail that the twentieth new block seals, during the stampede.
IMPORTED_BLOCK_COUNT = 5 * EPOCH_BLOCK_COUNT - 20
JOIN_TIMEOUT_S = PRUNE_TIMEOUT_S = 300


def post_new_blocks(chain: Chain, sources: Sequence[Node], is_stopped: threading.Event) -> None:
    """Posts each block at its time, to `sources` in turn."""
    while not is_stopped.wait(max(chain.blocks[-1].timestamp_ms + BLOCK_INTERVAL_MS - get_unix_time_ms(), 0) / 1000):
        chain.append_block()
        sources[len(chain.blocks) % len(sources)].post_blocks(chain, chain.heights[-3:])


def get_output_path(node: Node) -> Path:
    return Path(f"{node.data_directory}.blocks")


def find_errors(chain: Chain, holders: Sequence[Node], joiners: Sequence[Node]) -> Iterator[str]:
    started_at, ready_times_s, unready_reasons = time.monotonic(), dict[int, int](), dict[int, str]()
    for joiner in joiners:
        joiner.start_process(*OPTIONS, "--output", get_output_path(joiner))

    def poll_nodes() -> bool:
        for index, status in enumerate(get_statuses(joiners)):
            if status.get("ready"):
                ready_times_s.setdefault(index, round(time.monotonic() - started_at))
        for index, status in enumerate(get_statuses(holders)):
            if status.get("ready") is False:
                unready_reasons.setdefault(index, status["not_ready_reason"])
        time.sleep(2)
        return len(ready_times_s) == JOINER_COUNT

    if not wait_until(poll_nodes, JOIN_TIMEOUT_S):
        yield f"joiners: {summarize_statuses(joiners, 'ready', 'not_ready_reason', 'delivered_height')}"
    for label, parity in (("this release", 0), (RELEASE, 1)):
        log_progress(
            label, "joined in", sorted(time_s for index, time_s in ready_times_s.items() if index % 2 == parity)
        )
    if unready_reasons:
        yield f"holders lost readiness: {dict(sorted(unready_reasons.items()))}"
    nodes = [*holders, *joiners]
    expected_fields = {"ready": True, "slice_epoch_count": 5, "unsaved_epoch_count": 0, "banned_peer_count": 0}
    if not wait_for_nodes(nodes, lambda status: expected_fields.items() <= status.items(), PRUNE_TIMEOUT_S):
        yield f"after the seal: {summarize_statuses(nodes, *expected_fields)}"
    log_progress("after the seal:", summarize_statuses(nodes, *expected_fields))
    for joiner in joiners:
        joiner.stop_process()
        comparison = chain.compare_file(get_output_path(joiner))
        if not comparison.is_complete(5 * EPOCH_BLOCK_COUNT):
            yield f"output of {joiner.data_directory}: {comparison}"


@use_tmpfs()
def check_mixed_stampede() -> Verdict:
    chain = Chain(
        block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES
    )
    chain.has_schedule = False
    first_timestamp_ms = get_unix_time_ms() - (IMPORTED_BLOCK_COUNT - 1) * BLOCK_INTERVAL_MS
    for _ in range(IMPORTED_BLOCK_COUNT):
        chain.append_block(first_timestamp_ms)
    holders = [create_node(chain, RELEASE if index % 2 else None) for index in range(HOLDER_COUNT)]
    import_distinct_slices(holders, chain.write_records(Path("archive.blocks"), chain.heights))
    seed_addresses = [holder.listen_address for holder in holders[:4]]
    start_nodes(holders, seed_addresses, *OPTIONS)
    require_nodes(holders, 90, unsaved_epoch_count=0)
    chain.append_block(get_unix_time_ms())
    holders[10].load_blocks(chain, chain.heights[-1:])
    is_stopped = threading.Event()
    threading.Thread(target=post_new_blocks, args=(chain, holders[10:12], is_stopped), daemon=True).start()
    require_nodes(holders, 45, ready=True)
    log_progress(f"the stampede starts at height {chain.heights[-1]}")
    joiners = [create_node(chain, RELEASE if index % 2 else None, seed_addresses) for index in range(JOINER_COUNT)]
    errors = list(find_errors(chain, holders, joiners))
    is_stopped.set()
    return Verdict(not errors, "; ".join(errors) or "both releases join, follow and prune beside each other")


if __name__ == "__main__":
    run_long_check(check_mixed_stampede, 1000)
