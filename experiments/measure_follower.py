"""Prints the CPU time that a follower takes for each block of `follower.toml`, by thread and without its start.

Usage: python3 experiments/measure_follower.py [--perf FILE] TESTNET_BINARY [SCENARIO]
"""

import argparse
import pathlib
import subprocess
import sys
import time
import tomllib

from profile_rebuild import ThreadSamples, format_threads, list_group_pids, sample_threads

WARMUP_S = 8
MEASURED_S = 20


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--perf", metavar="FILE")
    parser.add_argument("binary")
    parser.add_argument("scenario", nargs="?", default=str(pathlib.Path(__file__).with_name("follower.toml")))
    arguments = parser.parse_args()
    scenario = tomllib.loads(pathlib.Path(arguments.scenario).read_text())
    node_count = scenario["group"][0]["count"]

    runner = subprocess.Popen([arguments.binary, "run", arguments.scenario], stdout=subprocess.DEVNULL)
    while len(pids := list_group_pids(runner.pid, "follower")) < node_count:
        if runner.poll() is not None:
            sys.exit(f"the runner exited with {runner.returncode} before {node_count} followers had started")
        time.sleep(0.1)
    time.sleep(WARMUP_S)
    initial_samples: ThreadSamples = {}
    samples: ThreadSamples = {}
    sample_threads(runner.pid, pids, initial_samples)
    started_at = time.monotonic()
    perf_command = ["perf", "record", "-q", "-g", "-o", arguments.perf, "-p", ",".join(pids[:8]), "--"]
    subprocess.run([*(perf_command if arguments.perf else []), "sleep", str(MEASURED_S)], check=True)
    block_count = node_count * (time.monotonic() - started_at) * 1000 / scenario["ledger"]["block_interval_ms"]
    sample_threads(runner.pid, pids, samples)

    total_s, initial_s = (sum(entry[1] + entry[2] for entry in item.values()) for item in (samples, initial_samples))
    print(f"exit {runner.wait()}: {(total_s - initial_s) * 1000 / block_count:.1f} CPU ms for each block")
    print(" for 1,000 blocks:", format_threads(samples, initial_samples, block_count / 1000))


if __name__ == "__main__":
    main()
