"""An intact `headers/tip` is not overwritten after damage to `headers/epochs` and to one old segment.

A node imports over 256 epochs, and acknowledges further blocks. After the damage, the operator repeats the import,
which restores the segment. With CISTERN_CONTROL=1, only the segment is damaged.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, flip_bit, list_files, require_condition, run_check
from operator_support import IS_CONTROL

ARCHIVED_COUNT = 1800
BLOCK_COUNT = 1820
SLICE_ID = 0


def check_tip_is_kept() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=900_000, epoch_bytes=6_300_000).generate_history(BLOCK_COUNT)
    archive_path = chain.write_records(Path("archive.blocks"), range(ARCHIVED_COUNT))
    posted_heights = range(ARCHIVED_COUNT, BLOCK_COUNT)
    node = Node(chain.genesis_path).import_archive(archive_path, SLICE_ID)
    node.start_process().require_status().load_blocks(chain, posted_heights).stop_process()

    epoch_log_path = node.data_directory / "headers" / "epochs"
    require_condition(epoch_log_path.exists(), f"{epoch_log_path} was not written")
    if not IS_CONTROL:
        flip_bit(epoch_log_path, epoch_log_path.stat().st_size // 2)
    pack_path = list_files(epoch_log_path.parent, "*.pack")[0]
    flip_bit(pack_path, pack_path.stat().st_size // 2)
    node.start_process().require_status().stop_process()

    node.import_archive(archive_path, SLICE_ID).start_process().require_status()
    comparison = node.read_blocks(chain, posted_heights)
    return Verdict(
        comparison.is_complete(len(posted_heights)),
        f"of {len(posted_heights)} acknowledged blocks: {comparison}, "
        f"{node.format_status('header_height', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_tip_is_kept)
