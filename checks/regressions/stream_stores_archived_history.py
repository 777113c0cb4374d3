"""Streams of archived history store nothing on a volunteer, and download their blocks about once (P4, P14, P29).

Two clients read overlapping ranges of large blocks, which arrive in pieces. The control sends no request.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Chain, Node, Verdict, require_condition, run_check, use_tmpfs
from volunteer_support import IS_CONTROL, generate_key, write_genesis

BODY_BYTES, EPOCH_BLOCK_COUNT, EPOCH_COUNT = 1 << 20, 32, 10
RANGES = () if IS_CONTROL else (range(EPOCH_COUNT * EPOCH_BLOCK_COUNT), range(5, 100))


@use_tmpfs()
def check_streams() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path).start_process("--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(120, manifest_epoch_count=EPOCH_COUNT)
    volunteer = Node(genesis_path, [archive.listen_address]).start_process()
    before = volunteer.require_status(60, ready=True, history_verification="manifests").get_status()

    with ThreadPoolExecutor() as pool:
        results = list(pool.map(lambda heights: volunteer.read_blocks(chain, heights), RANGES))
    for heights, result in zip(RANGES, results, strict=True):
        require_condition(result.is_complete(len(heights)), f"the read of {heights} returned {result}")
    after = volunteer.get_status()
    downloaded_bytes, added_bytes = (after[name] - before[name] for name in ("downloaded_bytes", "stored_bytes"))
    read_bytes = sum(map(len, RANGES)) * BODY_BYTES
    return Verdict(
        added_bytes < BODY_BYTES and downloaded_bytes < 1.2 * read_bytes + BODY_BYTES and not after["local_error"],
        f"{read_bytes=}, {downloaded_bytes=}, {added_bytes=}, {volunteer.format_status('local_error')}",
    )


if __name__ == "__main__":
    run_check(check_streams)
