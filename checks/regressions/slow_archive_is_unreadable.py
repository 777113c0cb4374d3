"""A node returns any block (P28, P59), also from an archive on a slow or overloaded disk.

Each read of a body in the archive takes `DELAY_S`. A stream of three archived blocks must be complete within 30 s.
Requires `cc`. In the control, no read is delayed.
"""

import time
from pathlib import Path

from harness import Chain, Node, Verdict, run_check, use_tmpfs
from hung_disk import TRIGGER_PATH, build_fault_injector
from volunteer_support import IS_CONTROL, generate_key, write_genesis

DELAY_S = 3
FAULT_INJECTOR_SOURCE = f"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Delays each read of the archive while TRIGGER_PATH exists. */
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {{
    char link[64], path[4096] = {{0}};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    readlink(link, path, sizeof path - 1);
    if (strstr(path, "archive.blocks") && !access(TRIGGER_PATH, F_OK)) {{
        sleep({DELAY_S});
    }}
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}}
"""


@use_tmpfs()
def check_stream() -> Verdict:
    environment = {"LD_PRELOAD": str(build_fault_injector(FAULT_INJECTOR_SOURCE))}
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=32 << 20).generate_history(65)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    options = ("--manifest-key", "0.key", "--archive", chain.write_records(Path("archive.blocks"), chain.heights))
    archive = Node(genesis_path).start_process(*options, environment=environment)
    archive.require_status(ready=True, manifest_epoch_count=2, slice_epoch_count=2)
    time.sleep(3)
    if not IS_CONTROL:
        TRIGGER_PATH.touch()
    comparison = archive.read_blocks(chain, range(3))
    status = archive.format_status("ready", "local_error")
    return Verdict(comparison.is_complete(3), f"{comparison}, {status}")


if __name__ == "__main__":
    run_check(check_stream)
