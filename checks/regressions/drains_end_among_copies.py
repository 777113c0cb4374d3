"""P21: drains end in a network whose holders have copied their slices, and keep certificates as shards.

Default drains of a copier and of an importer must exit 0; the importer must first check the copies. The network then
shrinks until nothing is saved, and a successor with the same slice id must send back slices and shards.
"""

import time

from durability_support import log_progress
from harness import Node, Verdict, run_long_check, use_tmpfs
from retention_support import run_drain
from saving_support import SLICE_COUNT, STEP_TIMEOUT_S, ArchivedNetwork

VOLUNTEER_COUNT, SHRUNK_COUNT = 122, 104


@use_tmpfs()
def check_drains_among_copies() -> Verdict:
    network = ArchivedNetwork()
    volunteers = [Node(network.genesis_path) for _ in range(VOLUNTEER_COUNT)]
    network.start_volunteers(volunteers)
    # The drains need only most volunteers to have pruned. mixed_releases_prove_copies.py requires it of all.
    for message in network.check_pruning(volunteers[0], volunteers):
        log_progress(message)
    errors = []
    seed_addresses = [node.listen_address for node in volunteers[:3]]
    importer = Node(network.genesis_path, seed_addresses)
    importer.import_archive(network.archive_path, SLICE_COUNT - 2)
    network.archive.delete_data()
    importer.start_process().require_status(STEP_TIMEOUT_S, ready=True, slice_epoch_count=2, unsaved_epoch_count=0)

    def drain_node(name: str, node: Node, successors: list[Node]) -> None:
        started_at = time.monotonic()
        result = run_drain(node, successors, STEP_TIMEOUT_S)
        log_progress(f"drain of the {name} in {time.monotonic() - started_at:.0f} s:", result)
        if result.exit_code != 0:
            errors.append(f"drain of the {name}: {result}")
        node.delete_data()

    drain_node("copier", volunteers.pop(), [])
    drain_node("importer", importer, [])

    # Both keep the same intervals as shards. A successor fetches no raw certificate of which it has a shard.
    joiners = [Node(network.genesis_path, seed_addresses).start_process("--slice-id", SHRUNK_COUNT) for _ in range(2)]
    holder, successor = (node.require_status(STEP_TIMEOUT_S, ready=True, slice_epoch_count=2) for node in joiners)
    while len(volunteers) > SHRUNK_COUNT:
        volunteers.pop().delete_data()
    log_progress("successor:", successor.format_status("raw_certificate_count", "coded_certificate_count"))
    drain_node("holder of unsaved shards", holder, [successor])
    return Verdict(not errors, "; ".join(errors) or "all three drains exit 0")


if __name__ == "__main__":
    run_long_check(check_drains_among_copies, 1500)
