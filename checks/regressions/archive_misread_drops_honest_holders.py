"""A fault of a node's own disk is not blamed on honest peers, and `local_error` names it (P19).

One read of a part of a body in the archive returns one flipped bit, as from a bad cable. The file stays intact. The
archive's node must drop no volunteer. Requires `cc`. With CISTERN_CONTROL=1 no read is changed.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, run_check, use_tmpfs, wait_until
from hung_disk import TRIGGER_PATH, build_fault_injector
from volunteer_support import IS_CONTROL, generate_key, require_nodes, start_volunteers, write_genesis

VOLUNTEER_COUNT, LAST_SEALED_HEIGHT = 6, 63
FAULT_INJECTOR_SOURCE = """
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Flips a bit in the 100th read of less than a body from the archive while TRIGGER_PATH exists. */
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    static _Atomic int read_count;
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    readlink(link, path, sizeof path - 1);
    ssize_t byte_count = syscall(SYS_pread64, descriptor, buffer, length, offset);
    int is_selected = strstr(path, "archive.blocks") && byte_count > 0 && length < 1 << 20;
    if (is_selected && !access(TRIGGER_PATH, F_OK) && ++read_count == 100) {
        ((char *)buffer)[byte_count / 2] ^= 1;
    }
    return byte_count;
}
"""


@use_tmpfs()
def check_proof() -> Verdict:
    environment = {"LD_PRELOAD": str(build_fault_injector(FAULT_INJECTOR_SOURCE))}
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=32 << 20).generate_history(66)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")], min_saved_slices=3)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    options = ("-v", "--manifest-key", "0.key", "--archive", archive_path)
    archive = Node(genesis_path).start_process(*options, environment=environment)
    archive.require_status(ready=True, manifest_epoch_count=2, slice_epoch_count=2)
    if not IS_CONTROL:
        TRIGGER_PATH.touch()
    require_nodes(start_volunteers(genesis_path, [archive], VOLUNTEER_COUNT), 40, slice_epoch_count=2)
    is_saved = wait_until(lambda: archive.has_status(saved_height=LAST_SEALED_HEIGHT), 20)
    drop_count = archive.read_log().count("dropped a source")
    status = archive.format_status("saved_height", "local_error", "banned_peer_count")
    return Verdict(is_saved and drop_count == 0, f"{drop_count=}, {status}")


if __name__ == "__main__":
    run_check(check_proof)
