"""After an upgrade, `import` marks the epochs as verified whose slices a slice join of ddf3207 has copied.

Requires the binary directory of ddf3207 in CISTERN_ROLLBACK_BINARIES. With CISTERN_CONTROL=1, this release joins.
"""

import os
from pathlib import Path

from harness import Chain, CustomCommandNode, Node, Verdict, require_condition, run_check, wait_until
from operator_support import IS_CONTROL
from turnover_support import sign_manifests

SLICE_ID = 5


def check_import_after_upgrade() -> Verdict:
    old_binary_path = Path(os.environ.get("CISTERN_ROLLBACK_BINARIES", ""), "cistern")
    require_condition(old_binary_path.is_file(), "set CISTERN_ROLLBACK_BINARIES to the binary directory of ddf3207")
    chain = Chain(block_interval_ms=600_000, body_bytes=262_144, epoch_bytes=24 << 20).generate_history(200)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    holder = Node(chain.genesis_path).import_archive(archive_path, SLICE_ID).start_process().require_status()
    sign_manifests(chain, holder, archive_path)
    node = CustomCommandNode(chain.genesis_path, [holder.listen_address])
    if not IS_CONTROL:
        node.set_base_command(str(old_binary_path))
    node.start_process("--slice-id", SLICE_ID).require_status(ready=True, history_verification="manifests")
    node.stop_process()
    node.set_base_command().import_archive(archive_path, SLICE_ID).start_process().require_status(ready=True)
    is_verified = wait_until(lambda: node.has_status(history_verification="bodies"), 10)
    return Verdict(is_verified, node.format_status("history_verification", "copied_epoch_count"))


if __name__ == "__main__":
    run_check(check_import_after_upgrade)
