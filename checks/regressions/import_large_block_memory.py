"""`import` of 32 MB blocks must stay within `--memory-limit`, from a file and from a pipe.

The limit is the least that a node of this chain accepts. It needs 4 cores. The control has blocks of 2 MB.
"""

import os
import subprocess
from pathlib import Path

from client_support import IS_CONTROL, measure_import_mib
from harness import Chain, Verdict, require_condition, run_check

BODY_BYTES = 2_000_000 if IS_CONTROL else 32_000_000
EPOCH_BYTES = 128 << 20
EPOCH_COUNT = 10
MEMORY_LIMIT_MIB = 284


def check_import_memory() -> Verdict:
    require_condition(len(os.sched_getaffinity(0)) >= 4, "the import needs 4 cores to start all of its threads")
    chain = Chain(body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BYTES // BODY_BYTES)
    path = chain.write_records(Path("archive"), chain.heights)
    file_peak_mib = measure_import_mib(chain.genesis_path, MEMORY_LIMIT_MIB, path, subprocess.DEVNULL)
    with subprocess.Popen(["cat", path], stdout=subprocess.PIPE) as writer:
        pipe_peak_mib = measure_import_mib(chain.genesis_path, MEMORY_LIMIT_MIB, "-", writer.stdout.fileno())
    return Verdict(
        max(file_peak_mib, pipe_peak_mib) <= MEMORY_LIMIT_MIB,
        f"{file_peak_mib=}, {pipe_peak_mib=}, {MEMORY_LIMIT_MIB=}",
    )


if __name__ == "__main__":
    run_check(check_import_memory)
