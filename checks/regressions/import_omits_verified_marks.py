"""After an `import` that has verified every body, a node that had lost its superblock reports `history_verified`.

With CISTERN_CONTROL=1, the slices are deleted too, so that the import encodes them again.
"""

from pathlib import Path

from harness import (
    Chain,
    Node,
    Verdict,
    damage_record,
    list_files,
    list_superblock_copies,
    run_check,
    wait_until,
)
from operator_support import IS_CONTROL

SLICE_ID = 17


def check_verified_marks() -> Verdict:
    chain = Chain(body_bytes=16_384, epoch_bytes=6 << 20).generate_history(1000)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    node = Node(chain.genesis_path).import_archive(archive_path, SLICE_ID)
    for path in list_superblock_copies(node):
        damage_record(path)
    if IS_CONTROL:
        for slice_path in list_files(node.data_directory, "*.slice"):
            slice_path.unlink()
    node.import_archive(archive_path, SLICE_ID).start_process().require_status(ready=True)
    is_verified = wait_until(lambda: node.has_status(history_verified=True), 15)
    return Verdict(is_verified, node.format_status("history_verified", "history_verification", "local_error"))


if __name__ == "__main__":
    run_check(check_verified_marks)
