"""A node that joins a network with one unsaved epoch of small blocks must stay within `--memory-limit`.

The epoch has 256 MiB, in blocks of 256 bytes. The control has blocks of 16 KiB.
"""

import time

from client_support import IS_CONTROL, VariableChain, read_peak_resident_bytes
from harness import Node, Verdict, run_long_check

MEMORY_LIMIT_MIB = 128
BODY_BYTES = 16_384 if IS_CONTROL else 256
BLOCK_COUNT = (256 << 20) // BODY_BYTES + 1


def check_join_memory() -> Verdict:
    chain = VariableChain(block_interval_ms=60_000)
    start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
    for height in range(BLOCK_COUNT):
        chain.append_block(BODY_BYTES, start_time_ms, is_certified=height == BLOCK_COUNT - 1)
    source = Node(chain.genesis_path).start_process().require_status()
    chain.post_records(source, chain.heights, max_request_bytes=8 << 20)
    joiner = Node(chain.genesis_path, [source.listen_address])
    joiner.start_process("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB")
    joiner.require_status(200, slice_epoch_count=1, unsaved_epoch_count=1)
    time.sleep(5)
    peak_mib = read_peak_resident_bytes(joiner) >> 20
    return Verdict(peak_mib <= MEMORY_LIMIT_MIB, f"{peak_mib=}, {MEMORY_LIMIT_MIB=}")


if __name__ == "__main__":
    run_long_check(check_join_memory, 400)
