#!/usr/bin/env python3
"""Runs regression scripts on disjoint sets of cores, and prints one line for each.

Exits 0 only if every script passes that expected_failures.txt does not name. A script named there never fails the run.
"""

import argparse
import os
import queue
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
MODULE_NAMES = {"harness", "certificate_liars", "home_link", "mock_peer", "run_all"}
RESULT_NAMES = {0: "passed", 1: "FAILED"}


def list_script_names() -> list[str]:
    names = sorted(path.stem for path in SCRIPT_DIRECTORY.glob("*.py"))
    return [name for name in names if name not in MODULE_NAMES and not name.endswith("_support")]


def read_script_names(path: Path) -> list[str]:
    """Reads one name from each line of `path`, ignoring comments that start with `#`."""
    names = [name for line in path.read_text().splitlines() if (name := line.partition("#")[0].strip())]
    if unknown_names := sorted(set(names) - set(list_script_names())):
        sys.exit(f"{path} names scripts that do not exist: {', '.join(unknown_names)}")
    return names


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("names", nargs="*", help="script names without `.py` [default: all in this directory]")
    parser.add_argument("--cores-per-script", type=int, default=5)
    parser.add_argument("--names-from", type=Path, action="append", default=[], help="a file with further names")
    arguments = parser.parse_intermixed_args()
    names = arguments.names + [name for path in arguments.names_from for name in read_script_names(path)]
    if not names and not arguments.names_from:
        names = list_script_names()
    expected_failures = read_script_names(SCRIPT_DIRECTORY / "expected_failures.txt")

    cores = sorted(os.sched_getaffinity(0))
    job_count = max(1, len(cores) // arguments.cores_per_script)
    core_sets: queue.SimpleQueue[list[int]] = queue.SimpleQueue()
    for index in range(job_count):
        core_sets.put(cores[index::job_count])

    def run_script(name: str) -> str:
        core_set, start_time = core_sets.get(), time.monotonic()
        command = ["taskset", "-c", ",".join(map(str, core_set)), sys.executable, "-B"]
        command += [str(SCRIPT_DIRECTORY / f"{name}.py"), str(arguments.binary_directory)]
        # Some scripts import the mock chain of the black-box check.
        environment = {**os.environ, "PYTHONPATH": str(SCRIPT_DIRECTORY.parent)}
        result = subprocess.run(command, capture_output=True, text=True, check=False, env=environment)
        core_sets.put(core_set)
        last_line = (result.stdout.strip() or result.stderr.strip()).rpartition("\n")[2][:300]
        result_name = RESULT_NAMES.get(result.returncode, "NOT EVALUATED")
        if name in expected_failures:
            result_name = f"{result_name.lower()} (expected to fail)"
        print(f"{name}: {result_name} in {time.monotonic() - start_time:.0f} s: {last_line}", flush=True)
        if result.returncode == 0:
            return "passed"
        return "expected" if name in expected_failures else "failed"

    with ThreadPoolExecutor(job_count) as executor:
        counts = Counter(executor.map(run_script, names))
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['expected']} failed as expected")
    return int(counts["failed"] > 0)


if __name__ == "__main__":
    sys.exit(main())
