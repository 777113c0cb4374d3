"""With `--cache-limit`, a popular block is downloaded once (P68).

60 clients ask a volunteer with 128 MiB for the same archived block at once. With CISTERN_CONTROL=1 one of them is
earlier than the others.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Chain, Node, Verdict, require_condition, run_check, use_tmpfs
from volunteer_support import IS_CONTROL, generate_key, write_genesis

BODY_BYTES, EPOCH_BLOCK_COUNT, HEIGHT, CLIENT_COUNT = 2_000_000, 24, 5, 60
MAX_DOWNLOAD_RATIO = 3


@use_tmpfs()
def check_reads() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path).start_process("--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(60, manifest_epoch_count=1)
    volunteer = Node(genesis_path, [archive.listen_address])
    volunteer.start_process("--memory-limit", "128MiB", "--cache-limit", "1GB")
    volunteer.require_status(60, ready=True, history_verification="manifests")
    expected_record = chain.encode_records([HEIGHT])

    def read_block(_: int) -> None:
        response = volunteer.send_request("GET", f"/v1/blocks/{HEIGHT}", timeout_s=90)
        require_condition(response.body == expected_record, f"read: {response.status_code}, {response.error}")

    start_bytes, start_time = volunteer.get_status()["downloaded_bytes"], time.monotonic()
    if IS_CONTROL:
        read_block(0)
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(read_block, range(CLIENT_COUNT)))
    duration_s = round(time.monotonic() - start_time, 1)
    download_ratio = round((volunteer.get_status()["downloaded_bytes"] - start_bytes) / BODY_BYTES, 1)
    return Verdict(download_ratio <= MAX_DOWNLOAD_RATIO, f"{download_ratio=}, {duration_s=}")


if __name__ == "__main__":
    run_check(check_reads)
