"""A data directory without an unsaved epoch must stay within 1.5% of sealed history plus 1 MiB.

Every block of 16,000 bytes has a certificate, and no peer has saved them. In the control only checkpoints have one.
"""

from pathlib import Path

from client_support import IS_CONTROL, VariableChain
from harness import Node, Verdict, run_check

BODY_BYTES = 16_000
EPOCH_BYTES = 128 << 20
BLOCK_COUNT = -(-EPOCH_BYTES // BODY_BYTES)


def check_storage_cap() -> Verdict:
    chain = VariableChain(max_block_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
    for height in range(BLOCK_COUNT):
        chain.append_block(BODY_BYTES, start_time_ms, is_certified=not IS_CONTROL or height == BLOCK_COUNT - 1)
    node = Node(chain.genesis_path).import_archive(chain.write_records(Path("archive"), chain.heights), 0)
    status = node.start_process().require_status(slice_epoch_count=1, unsaved_epoch_count=0).get_status()
    stored_bytes, limit_bytes = status["stored_bytes"], status["sealed_bytes"] * 15 // 1000 + (1 << 20)
    return Verdict(stored_bytes <= limit_bytes, f"{stored_bytes=}, {limit_bytes=}")


if __name__ == "__main__":
    run_check(check_storage_cap)
