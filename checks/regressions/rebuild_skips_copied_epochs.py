"""`rebuild` in the directory of a slice join exits 0 only after it has verified the bodies of the copied epochs.

The only peer has one slice, so the expected exit code is 3. With CISTERN_CONTROL=1, the directory is empty.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, run_check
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
    node.start_process().require_status()
    return Verdict(result.exit_code == 3, f"{result}, {node.format_status('history_verified', 'copied_epoch_count')}")


if __name__ == "__main__":
    run_check(check_rebuild_after_slice_join)
