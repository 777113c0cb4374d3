"""`rebuild` in the directory of a slice join exits 0 only after it has verified the bodies of the copied epochs.

The only peer has one slice, so the expected exit code is 3. With a further peer that has the bodies, it is 0.
With CISTERN_CONTROL=1, the directory is empty.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, run_check, start_source_node
from operator_support import IS_CONTROL
from turnover_support import sign_manifests

SLICE_ID = 5


def check_rebuild_after_slice_join() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=262_144, epoch_bytes=24 << 20).generate_history(200)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    holder = Node(chain.genesis_path).import_archive(archive_path, SLICE_ID).start_process().require_status()
    sign_manifests(chain, holder, archive_path)
    node = Node(chain.genesis_path, [holder.listen_address])
    if not IS_CONTROL:
        node.start_process("--slice-id", SLICE_ID).require_status(ready=True, history_verification="manifests")
        node.stop_process()
    result = node.run_rebuild(timeout_s=15)
    if result.exit_code != 3:
        return Verdict(False, f"without the bodies: {result}")
    holder.stop_process()
    source = start_source_node(chain)
    node.seed_addresses = [source.listen_address]
    result = node.run_rebuild()
    source.stop_process()
    # Without a peer the node can verify nothing more, so its status shows what `rebuild` has recorded.
    node.start_process().require_status()
    is_verified = node.has_status(copied_epoch_count=0, slice_epoch_count=2)
    status = node.format_status("copied_epoch_count", "slice_epoch_count", "history_verification")
    return Verdict(result.exit_code == 0 and is_verified, f"with the bodies: {result}, {status}")


if __name__ == "__main__":
    run_check(check_rebuild_after_slice_join)
