"""Prints the tables of journal/stampede-time.md from an archive of `combine_samples.py`.

    tabulate_stampede.py scenarios/scale/reports/home-stampede-samples.json.xz

The constants describe `scenarios/scale/home-stampede.toml`.
"""

import math
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import correlation, mean, median

from combine_samples import HOST_STATES, PEER_CLASSES, Record, load_archive

JOINER_GROUPS = ("newcomer", "returning", "undialable-newcomer", "undialable-returning")
HOLDER_GROUPS = ("honest", "undialable-honest")
JOIN_START_S, SEAL_S = 60, 200
BLOCK_INTERVAL_S, INITIAL_TIP_HEIGHT, NEW_EPOCH_LAST_HEIGHT = 5, 364, 404
BYTES_PER_S_PER_MBIT = 125_000
PHASES = {
    "headers": "Headers",
    "peers": "100 peers",
    "epoch_0": "Epoch 0 delivered",
    "epoch_1": "Epoch 1 delivered",
    "epoch_2": "Epoch 2 delivered, or ready",
    "ready": "Ready",
}


@dataclass
class Run:
    groups: dict[str, list[Record]]
    liars: list[Record]
    hosts: dict[int, Record]
    # When 90% of all joiners were ready, on the run's clock.
    p90_s: float

    def list_nodes(self, group_names: Iterable[str]) -> list[Record]:
        return [node for name in group_names for node in self.groups[name]]

    def get_span(self, node: Record) -> tuple[float, float]:
        """Returns the time in which `node` joins, or a holder serves joiners, up to `p90_s`."""
        return node.get("start_s", JOIN_START_S), min(self.p90_s, node.get("milestones", {}).get("ready", math.inf))


def compute_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)]


def format_quantiles(values: Sequence[float], fractions: Sequence[float] = (0.5, 0.9, 1)) -> str:
    return ", ".join(f"{compute_quantile(values, fraction):.0f}" for fraction in fractions) if values else "none"


def compute_increase(record: Record, column: str, start_s: float, end_s: float) -> float:
    return float(record[column].interpolate_value(end_s) - record[column].interpolate_value(start_s))


def list_samples(record: Record, column: str, start_s: float, end_s: float) -> list[tuple[int, float]]:
    samples = ((index * record[column].interval_s, value) for index, value in enumerate(record[column].values))
    return [(time_s, value) for time_s, value in samples if start_s <= time_s <= end_s]


def get_phase_s(node: Record, phase: str) -> float:
    """Returns the time from a joiner's start to the end of `phase`, or to readiness if that came first."""
    milestones = node["milestones"]
    return float(min(milestones.get(phase, math.inf), milestones.get("ready", math.inf)) - node["start_s"])


def count_sockets(node: Record, *peer_classes: str) -> float:
    """Returns the mean count from 120 s to the seal."""
    samples = (list_samples(node, f"{peer}_socket_count", 120, SEAL_S) for peer in peer_classes)
    return sum(mean(value for _, value in column) for column in samples)


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n{title}\n")
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(map(str, row)) + " |")


def print_phases(run: Run) -> None:
    columns = [*(run.groups[name] for name in JOINER_GROUPS), run.list_nodes(JOINER_GROUPS)]
    rows = [
        [label, *(format_quantiles([get_phase_s(node, phase) for node in nodes]) for nodes in columns)]
        for phase, label in PHASES.items()
    ]
    print_table("Seconds from a joiner's start: p50, p90, last", ["Phase", *JOINER_GROUPS, "All"], rows)
    ready_times = [get_phase_s(node, "ready") for node in columns[-1]]
    print(f"\nThe p99 is {compute_quantile(ready_times, 0.99):.0f} s. 90% were ready at {run.p90_s:.0f} s of the run.")


def compute_shares(run: Run, nodes: list[Record]) -> dict[str, float]:
    """Returns the mean use of each resource over the nodes' spans, and what the nodes lacked."""
    seconds, state_counts = defaultdict[str, float](float), defaultdict[str, int](int)
    for node in nodes:
        span = run.get_span(node)
        seconds["Total"] += span[1] - span[0]
        seconds["Computing, of one core"] += compute_increase(node, "cpu_s", *span)
        seconds["Threads in the run queue"] += compute_increase(node, "run_queue_s", *span)
        for label, column, link in (("Sending", "uploaded", "uplink"), ("Receiving", "downloaded", "downlink")):
            rate = node[f"{link}_mbit"] * BYTES_PER_S_PER_MBIT
            seconds[f"{label}, of the {link}"] += compute_increase(node, f"{column}_bytes", *span) / rate
        seconds["Any task of the machine on disk"] += compute_increase(run.hosts[node["host"]], "io_stall_s", *span)
        for time_s, remaining_bytes in list_samples(node, "remaining_bytes", *span) if "start_s" in node else ():
            lag = INITIAL_TIP_HEIGHT + time_s / BLOCK_INTERVAL_S - node["delivered_height"].interpolate_value(time_s)
            if time_s < node["milestones"]["headers"]:
                state_counts["Lacking headers"] += 1
            elif remaining_bytes > 0:
                state_counts["Lacking sealed epochs"] += 1
            else:
                state_counts["Lacking only newer blocks" if lag > 15 else "At the tip, and not ready"] += 1
    total_s, sample_count = seconds.pop("Total"), sum(state_counts.values())
    shares = {label: value / total_s for label, value in seconds.items()}
    return shares | {label: count / sample_count for label, count in sorted(state_counts.items())}


def print_shares(run: Run) -> None:
    names = (*JOINER_GROUPS, *HOLDER_GROUPS)
    shares = [compute_shares(run, run.groups[name]) for name in names]
    labels = dict.fromkeys(label for share in shares for label in share)
    rows = [[label, *(f"{share[label]:.1%}" if label in share else "" for share in shares)] for label in labels]
    print_table("Share of a node's time, up to the 90%", ["", *names], rows)

    rows = []
    for label, nodes in (
        ("Holders", run.list_nodes(HOLDER_GROUPS)),
        ("Joiners", run.list_nodes(JOINER_GROUPS)),
        ("Liars", run.liars),
    ):
        hosts = [run.hosts[index] for index in {node["host"] for node in nodes}]
        states = (*HOST_STATES, "sampler", "runner")
        times = [
            sum(compute_increase(host, f"{state}_s", JOIN_START_S, run.p90_s) for host in hosts) for state in states
        ]
        times.append(sum(compute_increase(node, "cpu_s", JOIN_START_S, run.p90_s) for node in nodes))
        rows.append([label, *(f"{value / sum(times[: len(HOST_STATES)]):.0%}" for value in times)])
    print_table("Share of the machines' cores, up to the 90%", ["Machines", *states, "nodes"], rows)


def print_uplinks(run: Run) -> None:
    rows = []
    for names in (*([name] for name in HOLDER_GROUPS), JOINER_GROUPS[:2], JOINER_GROUPS[2:], run.groups):
        nodes = run.list_nodes(names)
        rate = sum(node["uplink_mbit"] for node in nodes) * BYTES_PER_S_PER_MBIT
        middle_s = min(380, round((SEAL_S + run.p90_s) / 20) * 10 + 20)
        for start_s, end_s in ((80, SEAL_S), (SEAL_S, middle_s), (middle_s, run.p90_s)):
            dialed, holder, joiner, liar, total = (
                sum(compute_increase(node, column, start_s, end_s) for node in nodes) / rate / (end_s - start_s)
                for column in (*(f"to_{peer}_bytes" for peer in PEER_CLASSES), "uploaded_bytes")
            )
            shares = (joiner, dialed + holder, liar, total - dialed - holder - joiner - liar, 1 - total)
            label = "All" if names is run.groups else ", ".join(names)
            rows.append(
                [label, f"{rate / 1e6:.0f}", f"{start_s} to {end_s:.0f}", *(f"{share:.0%}" for share in shares)]
            )
    header = ["Uplinks", "MB/s", "Run, s", "To joiners", "To holders", "To liars", "Unattributed", "Idle"]
    print_table("Use of the honest uplinks", header, rows)

    rows = []
    for name in JOINER_GROUPS:
        columns = ("downloaded", "verified", *(f"from_{peer}" for peer in PEER_CLASSES), "uploaded")
        sizes = (
            mean(compute_increase(node, f"{column}_bytes", 0, node["milestones"]["ready"]) for node in run.groups[name])
            for column in columns
        )
        rows.append([name, *(f"{size / 1e6:.0f}" for size in sizes)])
    print_table("Mean MB of a joiner until it is ready", ["", *columns], rows)

    liars_by_kind = defaultdict(list)
    for node in run.liars:
        liars_by_kind[node["group"].removeprefix("undialable-")].append(node)
    rows = []
    for kind, nodes in liars_by_kind.items():
        columns = (*(f"from_{peer}_bytes" for peer in PEER_CLASSES[:3]), "to_joiner_bytes")
        totals = [sum(compute_increase(node, column, JOIN_START_S, run.p90_s) for node in nodes) for column in columns]
        rows.append([kind, str(len(nodes)), f"{sum(totals[:3]) / 1e9:.0f}", f"{totals[3] / 1e9:.0f}"])
    print_table("GB of the liars, up to the 90%", ["", "Count", "From honest nodes", "To joiners"], rows)


def print_order(run: Run) -> None:
    measures: dict[str, Callable[[Record], float]] = {
        "Ready, s": lambda node: get_phase_s(node, "ready"),
        "Start after the first, s": lambda node: node["start_s"] - JOIN_START_S,
        "Dialed holders": lambda node: count_sockets(node, "dialed_holder"),
        "Other holders": lambda node: count_sockets(node, "holder"),
        "Joiner peers": lambda node: count_sockets(node, "joiner"),
        "MB verified at the seal": lambda node: compute_increase(node, "verified_bytes", 0, SEAL_S) / 1e6,
        "MB until ready": lambda node: compute_increase(node, "downloaded_bytes", 0, node["milestones"]["ready"]) / 1e6,
        "Machine's idle cores": lambda node: compute_increase(run.hosts[node["host"]], "idle_s", 60, 260) / 200,
    }
    rows = []
    for name in JOINER_GROUPS:
        nodes = sorted(run.groups[name], key=measures["Ready, s"])
        columns, tenth = [[measure(node) for node in nodes] for measure in measures.values()], len(nodes) // 10
        for label, part in (("first tenth", slice(tenth)), ("all", slice(None)), ("last tenth", slice(-tenth, None))):
            medians = (median(column[part]) for column in columns)
            rows.append([f"{name}, {label}", *(f"{value:.{1 if value < 10 else 0}f}" for value in medians)])
        rows.append(
            ["Correlation with Ready", "", *(f"{correlation(columns[0], column):.2f}" for column in columns[1:])]
        )
    print_table("Medians by order of readiness", ["", *measures], rows)


def is_pruned_before_delivery(node: Record) -> bool:
    """Returns whether the node deleted raw bodies of epoch 2 while it had not delivered that epoch."""
    samples = list_samples(node, "file_raw_2_bytes", SEAL_S, math.inf)
    return any(
        samples[index - 1][1] > 0 and node["delivered_height"].interpolate_value(time_s) < NEW_EPOCH_LAST_HEIGHT
        for index, (time_s, size) in enumerate(samples)
        if index > 0 and size == 0
    )


def print_storage(run: Run) -> None:
    rows = []
    for name in JOINER_GROUPS:
        nodes, added_sizes, durations, start_times = run.groups[name], [], [], []
        for node in nodes:
            initial_size = node["file_raw_1_bytes"].interpolate_value(node["start_s"] + 5)
            samples = list_samples(node, "file_raw_1_bytes", 0, math.inf)
            if excess := [(time_s, size - initial_size) for time_s, size in samples if size > initial_size]:
                added_sizes.append(max(size for _, size in excess) / 1e6)
                durations.append(len(excess) * node["file_raw_1_bytes"].interval_s)
                start_times.append(excess[0][0])
        delays = [get_phase_s(node, "ready") - get_phase_s(node, "epoch_2") for node in nodes]
        rows.append(
            [
                name,
                sum(bool(node["violations"]) for node in nodes),
                len(added_sizes),
                *(format_quantiles(values, (0.5, 1)) for values in (added_sizes, durations, start_times)),
                sum(map(is_pruned_before_delivery, nodes)),
                format_quantiles(delays),
            ]
        )
    header = ["", "Over the cap", "Added raw bodies of epoch 1", "MB: p50, most", "For, s", "From, s"]
    print_table("Raw bodies", [*header, "Pruned epoch 2 undelivered", "Epoch 2 to ready, s"], rows)


def print_readiness(run: Run) -> None:
    rows = []
    for name in HOLDER_GROUPS:
        nodes = run.groups[name]
        for label, part in ((name, nodes), (f"{name}, not ready", [node for node in nodes if node["violations"]])):
            if not part:
                continue
            lags = [
                INITIAL_TIP_HEIGHT + time_s / BLOCK_INTERVAL_S - height
                for node in part
                for time_s, height in list_samples(node, "delivered_height", JOIN_START_S, run.p90_s)
            ]
            unready_times = [5 * node["ready"].values[JOIN_START_S // 5 :].count(0) for node in part]
            sockets = (median(count_sockets(node, peer) for node in part) for peer in PEER_CLASSES[:2])
            rate = median(compute_increase(node, "verified_bytes", 80, SEAL_S) / (SEAL_S - 80) for node in part)
            lag_text, time_text = format_quantiles(lags, (0.5, 0.99, 1)), format_quantiles(unready_times, (0.5, 1))
            rows.append(
                [label, len(part), lag_text, time_text, *(f"{count:.0f}" for count in sockets), f"{rate / 1e6:.2f}"]
            )
    header = [
        "",
        "Count",
        "Lag in blocks: p50, p99, most",
        "Not ready, s: p50, most",
        "Dialed holders",
        "Other holders",
    ]
    print_table("Holders and new blocks", [*header, "MB/s verified before the seal"], rows)


def load_run(path: Path) -> Run:
    archive, groups = load_archive(path), defaultdict(list)
    for node in archive["honest"]:
        groups[node["group"]].append(node)
    ready_times = [node["milestones"].get("ready", math.inf) for node in archive["honest"] if "milestones" in node]
    hosts = {host["host"]: host for host in archive["hosts"]}
    return Run(groups, archive["liars"], hosts, compute_quantile(ready_times, 0.9))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    loaded_run = load_run(Path(sys.argv[1]))
    for print_section in (print_phases, print_shares, print_uplinks, print_order, print_storage, print_readiness):
        print_section(loaded_run)
