"""`verify` exits 1 if the superblock, `identity.key` or a manifest was deleted, as it does if one of them is damaged.

With CISTERN_CONTROL=1, one bit of each file is flipped instead.
"""

import shutil
from pathlib import Path

from harness import Chain, Node, Verdict, damage_record, run_check
from operator_support import IS_CONTROL
from turnover_support import sign_manifests


def check_deleted_records() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=262_144, epoch_bytes=24 << 20).generate_history(200)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    original = Node(chain.genesis_path).import_archive(archive_path, 5).start_process().require_status()
    sign_manifests(chain, original, archive_path)
    original.stop_process()
    exit_codes = {}
    for name in ("superblock*", "identity.key", "slices/0000000000.manifest"):
        node = Node(chain.genesis_path)
        shutil.copytree(original.data_directory, node.data_directory)
        for path in node.data_directory.glob(name):
            damage_record(path) if IS_CONTROL else path.unlink()
        exit_codes[name] = node.run_verify().exit_code
    return Verdict(set(exit_codes.values()) == {1}, f"{exit_codes=}")


if __name__ == "__main__":
    run_check(check_deleted_records)
