"""A node that can start no thread still serves and stores blocks beside a client that does not read (P28, P74).

`RLIMIT_NPROC` falls below its thread count after the start. Requires root. With CISTERN_CONTROL=1 the client closes
its stream before the POST.
"""

import os
import shutil
import socket
import time
from pathlib import Path

from harness import Chain, Verdict, get_binary_path, run_check, run_tool
from operator_support import IS_CONTROL
from read_ends_last_worker_thread import BINARY_PATH, TIMEOUT_S, USER_COMMAND, UnprivilegedNode

STORED_COUNT, BLOCK_COUNT = 300, 310
BUFFER_FILL_TIME_S = 2


def check_requests() -> Verdict:
    os.umask(0)
    run_tool("mount", "-t", "tmpfs", "tmpfs", "/run")
    shutil.copy(get_binary_path(), BINARY_PATH)
    Path().chmod(0o777)
    chain = Chain().generate_history(BLOCK_COUNT)
    node = UnprivilegedNode(chain.genesis_path).start_process().require_status().load_blocks(chain, range(STORED_COUNT))
    run_tool(*USER_COMMAND, "prlimit", f"--pid={node.process.pid}", "--nproc=1")
    with socket.create_connection((node.api_host, node.api_port)) as client:
        client.sendall(f"GET /v1/blocks?from=0&until={STORED_COUNT - 1} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        time.sleep(BUFFER_FILL_TIME_S)
        if IS_CONTROL:
            client.close()
        post_code = node.post_blocks(chain, range(STORED_COUNT, BLOCK_COUNT), TIMEOUT_S).status_code
        read_code = node.send_request("GET", "/v1/blocks/1", timeout_s=TIMEOUT_S).status_code
    code_after_close = node.post_blocks(chain, range(STORED_COUNT, BLOCK_COUNT), TIMEOUT_S).status_code
    return Verdict(post_code == read_code == 200, f"{post_code=}, {read_code=}, {code_after_close=}")


if __name__ == "__main__":
    run_check(check_requests)
