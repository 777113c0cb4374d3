"""Certificates that one node imports from an old archive reach its peer, and the peer's reach that node. No fault.

The archive has one more certificate than the network in each of its first intervals. The network has more in total.
With CISTERN_CONTROL=1 the archive has 500 such intervals instead of 520.
"""

import io
import struct

from durability_support import CHECKPOINT_INTERVAL, EMPTY_CERTIFICATE, IS_CONTROL, ValidatorChain, write_archive
from harness import (
    Node,
    Verdict,
    get_unix_time_ms,
    omit_schedules,
    require_condition,
    run_long_check,
    use_tmpfs,
    wait_until,
)

ARCHIVE_INTERVAL_COUNT = 500 if IS_CONTROL else 520
ARCHIVE_BLOCK_COUNT = ARCHIVE_INTERVAL_COUNT * CHECKPOINT_INTERVAL + 1
BLOCK_COUNT = ARCHIVE_BLOCK_COUNT + 8 * CHECKPOINT_INTERVAL
BLOCK_INTERVAL_MS = 60_000
SHARED_OFFSET = 100
ARCHIVE_OFFSET = 200
SYNC_TIMEOUT_S = 90


def encode_records(chain: ValidatorChain, block_count: int, certified_heights: set[int]) -> bytes:
    records = io.BytesIO()
    for height, block in enumerate(chain.blocks[:block_count]):
        is_certified = height in certified_heights or height % CHECKPOINT_INTERVAL == 0
        certificate = chain.sign_header(block.header, range(3)) if is_certified else EMPTY_CERTIFICATE
        records.write(block.header + certificate + chain.get_body(height))
    return records.getvalue()


@use_tmpfs()
def check_certificate_index_truncated() -> Verdict:
    chain = ValidatorChain(block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=64)
    first_timestamp_ms = get_unix_time_ms() - BLOCK_COUNT * BLOCK_INTERVAL_MS
    for _ in range(BLOCK_COUNT):
        chain.append_block(first_timestamp_ms, is_certified=False)
    shared_heights = set(range(SHARED_OFFSET, ARCHIVE_BLOCK_COUNT, CHECKPOINT_INTERVAL))
    archive_heights = shared_heights | set(range(ARCHIVE_OFFSET, ARCHIVE_BLOCK_COUNT, CHECKPOINT_INTERVAL))
    network_heights = shared_heights | set(range(ARCHIVE_BLOCK_COUNT, BLOCK_COUNT))
    expected_count = sum(height % CHECKPOINT_INTERVAL != 0 for height in archive_heights | network_heights)

    seed = Node(chain.genesis_path).start_process().require_status()
    response = seed.send_request("POST", "/v1/blocks", encode_records(chain, BLOCK_COUNT, network_heights), 90)
    require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    importer = Node(chain.genesis_path, [seed.listen_address])
    importer.import_archive(write_archive(encode_records(chain, ARCHIVE_BLOCK_COUNT, archive_heights)), 1)
    importer.start_process().require_status(60, ready=True, held_height=BLOCK_COUNT - 1)

    def list_counts() -> list[int]:
        return [node.get_status()["raw_certificate_count"] for node in (seed, importer)]

    has_converged = wait_until(lambda: list_counts() == [expected_count] * 2, SYNC_TIMEOUT_S)
    seed_count, importer_count = list_counts()
    importer.stop_process()
    record = seed.send_request("GET", f"/v1/blocks/{ARCHIVE_OFFSET}", timeout_s=50)
    require_condition(record.status_code == 200, f"GET /v1/blocks/{ARCHIVE_OFFSET} returned {record}")
    (signature_count,) = struct.unpack_from("<H", record.body, len(chain.blocks[0].header))
    return Verdict(
        has_converged and signature_count > 0,
        f"of {expected_count} certificates the seed has {seed_count} and the importer {importer_count}; after the "
        f"importer has left, the seed returns block {ARCHIVE_OFFSET} with {signature_count} signatures",
    )


if __name__ == "__main__":
    omit_schedules()
    run_long_check(check_certificate_index_truncated)
