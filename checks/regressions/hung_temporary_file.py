"""When the write of a request body or of a proof to its temporary file never returns, `local_error` names the disk.

One node gets a POST, and another a request for a proof. No other file hangs. Requires `cc`.
Control: the writes return, and neither node may report an error.
"""

import threading

from fault_support import IS_CONTROL
from harness import Node, Verdict, require_condition, run_check, wait_until
from hung_disk import DISK_PATTERN, MARKER_PATH, TRIGGER_PATH, build_fault_injector
from proof_memory import create_rotating_chain

HANDOVER_COUNT = 20
DETECTION_TIMEOUT_S = 45
FAULT_INJECTOR_SOURCE = """
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Blocks on a regular file without a name while TRIGGER_PATH exists, and creates MARKER_PATH to show that. */
ssize_t write(int descriptor, const void *buffer, size_t length) {
    struct stat status;
    while (!fstat(descriptor, &status) && S_ISREG(status.st_mode) && !status.st_nlink && !access(TRIGGER_PATH, F_OK)) {
        mkdir(MARKER_PATH, 0700);
        usleep(50000);
    }
    return syscall(SYS_write, descriptor, buffer, length);
}
"""


def check_hung_files() -> Verdict:
    environment = {"LD_PRELOAD": str(build_fault_injector(FAULT_INJECTOR_SOURCE))}
    chain = create_rotating_chain(HANDOVER_COUNT)
    nodes = [Node(chain.genesis_path).start_process(environment=environment).require_status() for _ in range(2)]
    chain.post_records(nodes[1], chain.heights)
    if not IS_CONTROL:
        TRIGGER_PATH.touch()
    requests = [
        ("POST", "/v1/blocks", chain.encode_records(chain.heights)),
        ("GET", f"/v1/blocks/{chain.heights[-1]}/proof", None),
    ]
    for node, request in zip(nodes, requests, strict=True):
        threading.Thread(target=node.send_request, args=(*request, 2 * DETECTION_TIMEOUT_S), daemon=True).start()

    def list_errors() -> list[str]:
        return [node.get_status()["local_error"] or "" for node in nodes]

    are_reported = wait_until(lambda: all(map(DISK_PATTERN.search, list_errors())), DETECTION_TIMEOUT_S)
    require_condition(IS_CONTROL or MARKER_PATH.exists(), "no node wrote to a temporary file")
    errors = list_errors()
    return Verdict(not any(errors) if IS_CONTROL else are_reported, f"local_error of the POST and the proof: {errors}")


if __name__ == "__main__":
    run_check(check_hung_files)
