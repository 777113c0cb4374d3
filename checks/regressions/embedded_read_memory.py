"""Reads of one block through the library must keep the process within its memory limit.

It needs `cargo build -p cistern-node --example embedded_read_memory`, with the profile of the binary directory.
"""

import subprocess

from harness import Verdict, get_binary_path, get_last_line, require_condition, run_check


def check_memory() -> Verdict:
    path = get_binary_path("examples/embedded_read_memory")
    result = subprocess.run([path], capture_output=True, text=True, check=False)
    require_condition("peak_mib" in result.stdout, f"the example failed: {get_last_line(result.stderr)}")
    return Verdict(result.returncode == 0, result.stdout)


if __name__ == "__main__":
    run_check(check_memory)
