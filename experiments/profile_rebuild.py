"""Runs a scenario, and prints the CPU time of its first newcomer by thread.

Usage: python3 experiments/profile_rebuild.py [--perf GROUP FILE] TESTNET_BINARY SCENARIO [ARGUMENT ...]

The scenario needs the groups "newcomer" and "honest". `--perf` also records the processes of GROUP with
`perf record`, from the newcomer's start on. The arguments after SCENARIO go to `cistern-testnet run`.
"""

import argparse
import collections
import json
import pathlib
import subprocess
import tempfile
import time

SAMPLE_INTERVAL_S = 0.05
# perf opens a descriptor for each thread and core.
MAX_RECORDED_COUNT = 16

# The name, user seconds, kernel seconds and context switch count of each thread, by thread id.
ThreadSamples = dict[str, tuple[str, float, float, int]]


def list_group_pids(runner_pid: int, group: str) -> list[str]:
    pids = []
    for path in pathlib.Path(f"/proc/{runner_pid}/task").glob("*/children"):
        try:
            for pid in path.read_text().split():
                if f"/{group}.".encode() in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes():
                    pids.append(pid)
        except OSError:
            continue
    return pids


def sample_threads(runner_pid: int, pids: list[str], samples: ThreadSamples) -> None:
    """Stores the name, user seconds, kernel seconds and context switches of each live thread in `samples`."""
    for pid in pids:
        try:
            for directory in pathlib.Path(f"/proc/{pid}/task").iterdir():
                name, fields = (directory / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                # Another process may have taken the id of one that has ended.
                if int(fields.split()[1]) != runner_pid:
                    break
                # The ticks are too coarse for a short thread, so they only divide its exact run time.
                user_ticks, kernel_ticks = (int(ticks) + 0.5 for ticks in fields.split()[11:13])
                run_ns, _, switch_count = map(int, (directory / "schedstat").read_text().split())
                user_s = run_ns / 1e9 * user_ticks / (user_ticks + kernel_ticks)
                kernel_s = run_ns / 1e9 - user_s
                samples[directory.name] = ("I/O" if directory.name == pid else name, user_s, kernel_s, switch_count)
        except OSError:
            continue


def format_threads(samples: ThreadSamples, initial_samples: ThreadSamples, gigabytes: float) -> str:
    totals: dict[str, list[float]] = collections.defaultdict(lambda: [0, 0, 0])
    for thread_id, (name, *values) in samples.items():
        _, *initial_values = initial_samples.get(thread_id, (name, 0, 0, 0))
        for index in range(3):
            totals[name][index] += (values[index] - initial_values[index]) / gigabytes
    return "; ".join(
        f"{name} {user_s:.2f}u+{kernel_s:.2f}k {switch_count:.0f}cs"
        for name, (user_s, kernel_s, switch_count) in totals.items()
        if user_s + kernel_s >= 0.005
    )


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--perf", nargs=2, metavar=("GROUP", "FILE"))
    parser.add_argument("binary")
    parser.add_argument("run_arguments", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()

    with tempfile.NamedTemporaryFile() as report_file:
        command = [arguments.binary, "run", *arguments.run_arguments, "--report", report_file.name]
        runner = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while runner.poll() is None and not (newcomer_pids := list_group_pids(runner.pid, "newcomer")[:1]):
            time.sleep(SAMPLE_INTERVAL_S)
        server_pids = list_group_pids(runner.pid, "honest")
        newcomer_samples: ThreadSamples = {}
        server_samples: ThreadSamples = {}
        initial_server_samples: ThreadSamples = {}
        sample_threads(runner.pid, server_pids, initial_server_samples)
        if arguments.perf:
            group, path = arguments.perf
            pids = ",".join(list_group_pids(runner.pid, group)[:MAX_RECORDED_COUNT])
            perf = subprocess.Popen(["perf", "record", "-q", "-g", "-F", "1999", "-o", path, "-p", pids])
        while runner.poll() is None:
            sample_threads(runner.pid, newcomer_pids, newcomer_samples)
            sample_threads(runner.pid, server_pids, server_samples)
            time.sleep(4 * SAMPLE_INTERVAL_S)
        if arguments.perf:
            perf.wait()
        report = json.load(report_file)

    newcomer, servers = report["groups"]["newcomer"], report["groups"]["honest"]
    print(
        f"exit {runner.returncode}: {newcomer['cpu_s_per_gb']:.3f} s/GB, {newcomer['steady_gb_per_s']:.2f} GB/s, "
        f"ready {newcomer['ready_s']['max']:.2f} s, ratio {newcomer['download_ratio']['max']:.3f}, "
        f"peak {newcomer['peak_rss_bytes'] >> 20} MiB"
    )
    print(" newcomer:", format_threads(newcomer_samples, {}, report["history_bytes"] / 1e9))
    print(" servers:", format_threads(server_samples, initial_server_samples, servers["uploaded_bytes"] / 1e9))


if __name__ == "__main__":
    main()
