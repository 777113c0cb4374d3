"""Without `--slice-id`, a node keeps the stored slice id: the one that `import --slice-id` assigned and reported.

The archive has no sealed epoch yet. With CISTERN_CONTROL=1, it has one.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, run_check
from operator_support import IS_CONTROL

SLICE_IDS = (17, 18)


def check_slice_ids() -> Verdict:
    chain = Chain(body_bytes=32_768, epoch_bytes=8 << 20).generate_history(600)
    archive_path = chain.write_records(Path("archive.blocks"), range(300 if IS_CONTROL else 100))
    actual_ids = []
    for slice_id in SLICE_IDS:
        node = Node(chain.genesis_path).import_archive(archive_path, slice_id).start_process().require_status()
        node.load_blocks(chain, chain.heights).require_status(slice_epoch_count=2)
        actual_ids.append(node.get_status()["slice_id"])
    return Verdict(tuple(actual_ids) == SLICE_IDS, f"expected_ids={SLICE_IDS}, {actual_ids=}")


if __name__ == "__main__":
    run_check(check_slice_ids)
