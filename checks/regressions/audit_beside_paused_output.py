"""An audit must end while the node's own output is paused, and its memory holds one epoch but not two.

With `CISTERN_CONTROL=1`, the output's consumer reads.
"""

import subprocess

from audit_memory import check_audit, start_holders
from harness import Verdict, run_long_check, use_tmpfs
from stream_support import IS_CONTROL

MEMORY_LIMIT_BYTES = 128 << 20


@use_tmpfs()
def check_paused_output() -> Verdict:
    node = start_holders(epoch_block_count=160, epoch_count=2)
    stdout = subprocess.DEVNULL if IS_CONTROL else subprocess.PIPE
    node.start_process("--memory-limit", MEMORY_LIMIT_BYTES, "--output", "-", stdout=stdout)
    node.require_status(60, **{"ready" if IS_CONTROL else "is_output_blocked": True})
    return check_audit(node, MEMORY_LIMIT_BYTES)


if __name__ == "__main__":
    run_long_check(check_paused_output)
