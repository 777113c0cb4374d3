"""Blocks that got a 200 before a late mount are readable, or named in `local_error`, if their copy has failed.

Requires `strace`. Writes to the raw log of the mounted volume fail with EIO during the copy, and succeed afterwards.
With CISTERN_CONTROL=1, no write fails.
"""

import signal
import subprocess
import time
from pathlib import Path

from harness import Chain, Node, Verdict, list_files, require_condition, run_check, run_tool, wait_until
from recovery_support import IS_CONTROL, mount_limited_tmpfs

VOLUME_HEIGHTS = range(10)
BLOCK_COUNT = 100
RECOVERY_TIME_S = 15


def inject_write_errors(node: Node, path: Path) -> subprocess.Popen[bytes]:
    """Makes every `pwrite64` of `path` fail with EIO until the returned process ends."""
    log_path = Path("strace.log")
    arguments = ["-f", "-P", str(path.absolute()), "-e", "inject=pwrite64:error=EIO", "-p", str(node.process.pid)]
    with log_path.open("wb") as log_file:
        process = subprocess.Popen(["strace", *arguments], stderr=log_file)
    require_condition(wait_until(lambda: "attached" in log_path.read_text(), 10), f"strace: {log_path.read_text()}")
    return process


def check_failed_copy() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(BLOCK_COUNT)
    volume, mount_point = mount_limited_tmpfs(Path("volume"), 32 << 20), Path("mount")
    mount_point.mkdir()
    node = Node(chain.genesis_path)
    node.data_directory = volume / "data"
    node.start_process().require_status().load_blocks(chain, VOLUME_HEIGHTS).stop_process()

    node.data_directory = mount_point / "data"
    node.start_process().require_status().load_blocks(chain, chain.heights)
    raw_log_path = mount_point / list_files(volume, "*.log")[0].relative_to(volume)
    tracer = None if IS_CONTROL else inject_write_errors(node, raw_log_path)
    run_tool("mount", "--bind", volume, mount_point)
    is_reopened = wait_until(lambda: node.read_log().count("node started") > 1 or not node.is_running(), 30)
    require_condition(is_reopened, "the node did not reopen its directory in 30 s")
    if tracer:
        tracer.send_signal(signal.SIGINT)
        tracer.wait()
    time.sleep(RECOVERY_TIME_S)
    running_status = node.format_status("held_height", "local_error")
    node.stop_process()
    verify_result = node.run_verify()

    node.start_process().require_status()
    status_code = node.send_request("GET", f"/v1/blocks/{BLOCK_COUNT - 1}", timeout_s=RECOVERY_TIME_S).status_code
    is_reported = bool(node.get_status().get("local_error")) and verify_result.exit_code == 1
    return Verdict(
        status_code == 200 or is_reported,
        f"after the fault: {running_status}; verify: {verify_result}; after a restart, GET of the last "
        f"acknowledged block: {status_code}, {node.format_status('header_height', 'held_height', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_failed_copy)
