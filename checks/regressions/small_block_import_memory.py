"""`import` of an epoch of small blocks must stay within `--memory-limit`.

The epoch has 64 MiB, in blocks of 256 bytes. The control has blocks of 16 KiB.
"""

import subprocess
from pathlib import Path

from client_support import IS_CONTROL, VariableChain, measure_import_mib
from harness import Verdict, run_check

MEMORY_LIMIT_MIB = 64
EPOCH_BYTES = 64 << 20
BODY_BYTES = 16_384 if IS_CONTROL else 256
BLOCK_COUNT = EPOCH_BYTES // BODY_BYTES + 1


def check_import_memory() -> Verdict:
    chain = VariableChain(epoch_bytes=EPOCH_BYTES)
    start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block(BODY_BYTES, start_time_ms, is_certified=False)
    path = chain.write_records(Path("archive"), chain.heights)
    peak_mib = measure_import_mib(chain.genesis_path, MEMORY_LIMIT_MIB, path, subprocess.DEVNULL)
    return Verdict(peak_mib <= MEMORY_LIMIT_MIB, f"{peak_mib=}, {MEMORY_LIMIT_MIB=}")


if __name__ == "__main__":
    run_check(check_import_memory)
