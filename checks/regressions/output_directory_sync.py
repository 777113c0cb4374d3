"""`rebuild` syncs the directory of a new output file, without which a power loss can remove the file. Needs strace."""

import re
import subprocess
import sys
from pathlib import Path

from harness import Chain, Verdict, require_condition, run_check, start_source_node


def check_output_directory_sync() -> Verdict:
    chain = Chain(body_bytes=1000).generate_history(10)
    output_directory, trace_path = Path("output").resolve(), Path("trace.txt")
    output_directory.mkdir()
    command = ["strace", "-fy", "-e", "trace=fsync", "-o", trace_path, Path(sys.argv[1], "cistern"), "rebuild"]
    command += ["--genesis", chain.genesis_path, "--data-dir", "joiner", "--timeout-s", "60"]
    command += ["--peer", start_source_node(chain).listen_address, "--output", output_directory / "chain.blocks"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    require_condition(result.returncode == 0, f"rebuild: {result.stderr[-300:]}")
    is_synced = bool(re.search(rf"fsync\(\d+<{re.escape(str(output_directory))}>", trace_path.read_text()))
    return Verdict(is_synced, f"{is_synced=}")


if __name__ == "__main__":
    run_check(check_output_directory_sync)
