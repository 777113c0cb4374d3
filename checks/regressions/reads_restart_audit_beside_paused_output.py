"""An audit ends with a result beside a paused output, although a client reads one pruned block every 2 s.

With CISTERN_CONTROL=1, the node has no output.
"""

import subprocess
import time

from audit_memory import start_holders
from harness import Verdict, require_condition, run_long_check, use_tmpfs
from stream_support import IS_CONTROL

READ_HEIGHTS = (200, 400)
READ_COUNT = 20
READ_INTERVAL_S = 2


@use_tmpfs()
def check_audit_result() -> Verdict:
    node = start_holders(epoch_block_count=160, epoch_count=3)
    arguments = [] if IS_CONTROL else ["--output", "-"]
    node.start_process("--memory-limit", "256MiB", *arguments, stdout=subprocess.PIPE)
    node.require_status(60, **{"ready" if IS_CONTROL else "is_output_blocked": True})
    time.sleep(8)
    require_condition(node.send_request("POST", "/v1/audits").status_code == 200, "POST /v1/audits failed")
    for index in range(READ_COUNT):
        response = node.send_request("GET", f"/v1/blocks/{READ_HEIGHTS[index % 2]}")
        require_condition(response.status_code == 200, f"a read returned {response.status_code}")
        time.sleep(READ_INTERVAL_S)
    return Verdict(
        node.get_status()["live_slice_count"] is not None,
        node.format_status("audit_count", "live_slice_count", "downloaded_bytes", "coverage_alarm"),
    )


if __name__ == "__main__":
    run_long_check(check_audit_result)
