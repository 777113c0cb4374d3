"""A node that cannot read a certificate file does not deny those certificates to its peers.

Reads of one certificate file of the only holder fail with EIO for at most `FAULT_DURATION_S`, while a newcomer runs
`rebuild`. The file is intact, and the holder returns all certificates afterwards. Requires `strace`. With
CISTERN_CONTROL=1, the fault is on a file that the rebuild does not need.
"""

import subprocess
import time
from pathlib import Path

from disk_support import IS_CONTROL
from fault_support import evaluate_rebuild
from harness import (
    Chain,
    Node,
    Verdict,
    list_files,
    require_condition,
    run_check,
    start_source_node,
    wait_for_exit,
    wait_until,
)

BLOCK_COUNT = 700
FAULT_DURATION_S = 5
ATTACH_TIME_S = 1


def check_unreadable_certificates() -> Verdict:
    chain = Chain(body_bytes=16_000).generate_history(BLOCK_COUNT)
    holder = start_source_node(chain)
    path = list_files(holder.data_directory, "identity.key" if IS_CONTROL else "*.certificates")[0].resolve()
    injection = ("-P", path, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO")
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "trace.log", *injection, "-p", str(holder.process.pid)])
    time.sleep(ATTACH_TIME_S)

    output_path = Path("chain.blocks")
    newcomer = Node(chain.genesis_path, [holder.listen_address])
    newcomer.start_process("--output", output_path, "--timeout-s", 60, subcommand="rebuild")
    wait_for_exit(newcomer.process, FAULT_DURATION_S)
    local_error = holder.get_status()["local_error"]
    tracer.terminate()
    tracer.wait()
    require_condition(IS_CONTROL or "INJECTED" in Path("trace.log").read_text(), f"no read of {path} failed")
    exit_code = wait_for_exit(newcomer.process, 70)

    def has_all_certificates() -> bool:
        response = holder.send_request("GET", "/v1/blocks?from=0")
        return response.body == chain.encode_records(chain.heights)

    require_condition(wait_until(has_all_certificates, 30), "the holder did not return all certificates again")
    verdict = evaluate_rebuild(chain, exit_code, output_path)
    return Verdict(verdict.is_correct, f"rebuild: {verdict.observation}; holder during the fault: {local_error=}")


if __name__ == "__main__":
    run_check(check_unreadable_certificates)
