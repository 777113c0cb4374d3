"""`saved_height` does not cover an epoch of which a third of 210 holders have only false droplets.

The observer has imported the chain, and audits one random epoch. Control: all droplets are true.
"""

from pathlib import Path

from fault_support import IS_CONTROL, zero_droplets
from harness import (
    Chain,
    Node,
    Verdict,
    import_distinct_slices,
    require_condition,
    run_archive_verify,
    run_long_check,
    start_network,
    use_tmpfs,
    wait_until,
)

HOLDER_COUNT = 210
LIAR_COUNT = 70
EPOCH_COUNT = 6
EPOCH_BLOCK_COUNT = 80
FORGED_EPOCH = 2
OBSERVER_COUNT = 3


@use_tmpfs()
def check_saved_height_overstated() -> Verdict:
    chain = Chain(epoch_bytes=5 << 20).generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    holders = [Node(chain.genesis_path) for _ in range(HOLDER_COUNT)]
    import_distinct_slices(holders, archive_path)
    if not IS_CONTROL:
        for liar in holders[-LIAR_COUNT:]:
            zero_droplets(liar, FORGED_EPOCH)
    seed_addresses = start_network(holders)
    wait_until(lambda: holders[0].get_status().get("known_address_count", 0) >= HOLDER_COUNT - 1, 30)

    for index in range(OBSERVER_COUNT):
        observer = Node(chain.genesis_path, seed_addresses).import_archive(archive_path, 1000 + index)
        observer.start_process().require_status()
        has_audited = wait_until(lambda node=observer: node.get_status().get("audit_count"), 70)
        require_condition(has_audited, f"no audit ended: {observer.format_status('is_auditing')}")
        wait_until(lambda node=observer: node.get_status().get("saved_height"), 3)
        is_marked_saved = (observer.get_status()["saved_height"] or 0) >= (FORGED_EPOCH + 1) * EPOCH_BLOCK_COUNT - 1
        if is_marked_saved:
            break
    status_text = observer.format_status("saved_height", "live_slice_count", "coverage_margin", "banned_peer_count")
    result = run_archive_verify(chain, archive_path, seed_addresses[0])
    require_condition((result.exit_code == 0) == IS_CONTROL, f"verify --archive: {result}")
    return Verdict(IS_CONTROL or not is_marked_saved, f"{status_text}; verify --archive: {result}")


if __name__ == "__main__":
    run_long_check(check_saved_height_overstated, 400)
