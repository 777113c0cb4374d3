"""When writes to the output file never return, `local_error` names its disk.

Requires `cc`. Control: the writes return, and the node must not report an error.
"""

from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, run_tool, start_source_node, wait_until

DETECTION_TIMEOUT_S = 45
FAULT_INJECTOR_SOURCE = """
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

/* The output is the only regular file, apart from the log, that gets vectored writes. */
ssize_t writev(int descriptor, const struct iovec *vectors, int count) {
    struct stat status;
    while (descriptor > 2 && !fstat(descriptor, &status) && S_ISREG(status.st_mode)) sleep(1);
    return syscall(SYS_writev, descriptor, vectors, count);
}
"""


def check_hung_output_disk() -> Verdict:
    source_path, library_path = Path("fault_injector.c"), Path("fault_injector.so").resolve()
    source_path.write_text(FAULT_INJECTOR_SOURCE)
    run_tool("cc", "-shared", "-fPIC", "-o", library_path, source_path)
    chain = Chain(body_bytes=1000).generate_history(20)
    node = Node(chain.genesis_path, [start_source_node(chain).listen_address])
    environment = {} if IS_CONTROL else {"LD_PRELOAD": str(library_path)}
    node.start_process("--output", "output.blocks", environment=environment).require_status()
    wait_until(lambda: node.get_status().get("local_error"), DETECTION_TIMEOUT_S)
    error = node.get_status().get("local_error")
    return Verdict(
        error is None if IS_CONTROL else "the disk of the output file" in (error or ""),
        node.format_status("local_error", "is_output_blocked"),
    )


if __name__ == "__main__":
    run_check(check_hung_output_disk)
