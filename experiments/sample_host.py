"""Samples the nodes of one machine of a `cistern-testnet run --hosts`, and packs the samples with the nodes' logs.

    sample_host.py record SCENARIO HOSTS WORK_DIR SAMPLES START_TIME   # beside the runner, until SIGTERM
    sample_host.py pack SCENARIO HOSTS WORK_DIR SAMPLES HOST_REPORT OUTPUT MAX_BYTES

`combine_samples.py` reads the packs. Sampling needs Linux and `ss`. `/metrics` only repeats fields of the status.
"""

import contextlib
import json
import lzma
import os
import re
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from socket import gethostbyname
from typing import Any

Row = dict[str, int]

SAMPLE_INTERVAL_S = 5
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")
# The runner's nodes listen on these ports, so a socket with such a remote port is outbound or introduced.
LISTEN_PORTS = range(7600, 11600)
# A socket is active in an interval in which it carries more than announcements and requests.
ACTIVE_SOCKET_BYTES = 20_000
KEY_PREFIX_LENGTH = 12
PROFILE_FIELDS = ("group", "uplink_mbit", "downlink_mbit", "rtt_ms")
PROGRESS_FIELDS = ("header_height", "delivered_height", "connected_peer_count", "ready")
STATUS_FIELDS = (
    *PROGRESS_FIELDS,
    *("held_height", "saved_height", "unavailable_height", "sealed_epoch_count", "slice_epoch_count"),
    *("unsaved_epoch_count", "outbound_peer_count", "banned_peer_count", "known_address_count"),
    *("remaining_bytes", "verified_bytes", "stored_bytes", "downloaded_bytes", "uploaded_bytes"),
)
SOCKET_PATTERN = re.compile(r"\S+:(\d+) +(\S+):(\d+) +users:\(\(\"[^\"]*\",pid=(\d+)")
SOCKET_COUNTER_PATTERN = re.compile(r" bytes_(acked|received|retrans):(\d+)")
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass
class Node:
    """A node process, with the counters that outlive its threads and sockets."""

    name: str
    pid: int
    directory: Path
    profile: dict[str, Any]
    api_address: str
    is_joining: bool
    totals: Counter[str] = field(default_factory=Counter)
    queue_ns_by_thread: dict[str, int] = field(default_factory=dict)
    dropped_peers: set[tuple[str, str, str]] = field(default_factory=set)


def mask_text(text: str) -> str:
    """Removes keys, addresses and paths from `text`."""
    text = re.sub(r"\b[0-9a-f]{16,}\b", "KEY", text)
    text = re.sub(r"\b\d+\.\d+\.\d+\.\d+(:\d+)?", "ADDRESS", text)
    return re.sub(r"(?<![\w.])/[\w.-]+(/[\w.-]+)+", "PATH", text)


def mask_numbers(text: str) -> str:
    return re.sub(r"\d+(\.\d+)?", "N", mask_text(text))


def classify_hosts(scenario_path: Path, hosts_path: Path) -> dict[str, str]:
    """Returns `holder`, `liar` or `joiner` for each IP address. No machine may have nodes of two classes."""
    addresses = [gethostbyname(name) for name in hosts_path.read_text().split()]
    classes = {}
    for group in tomllib.loads(scenario_path.read_text())["group"]:
        node_class = "liar" if "behaviors" in group else "holder" if group["state"] == "stored" else "joiner"
        for address in addresses[group["hosts"][0] : group["hosts"][1] + 1]:
            classes[address] = node_class
    return classes


def find_new_nodes(work_directory: Path, known_pids: set[int], host_classes: dict[str, str]) -> list[Node]:
    nodes = []
    for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - known_pids:
        with contextlib.suppress(OSError):
            arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if arguments[1:2] != ["node-process"] or not Path(arguments[2]).is_relative_to(work_directory):
                continue
            launch_path = Path(arguments[2])
            launch = json.loads(launch_path.read_text())
            options = [bytes(argument["Unix"]).decode() for argument in launch["arguments"]]
            directory, profile = launch_path.parent, launch["profile"]
            is_joining = host_classes[profile["address"].split(":")[0]] == "joiner"
            nodes.append(Node(directory.name, pid, directory, profile, options[options.index("--api") + 1], is_joining))
    return nodes


def fetch_status(node: Node) -> dict[str, Any]:
    """Returns the status, or an empty one if the node does not answer within 2 s."""
    with contextlib.suppress(Exception), HTTP_CLIENT.open(f"http://{node.api_address}/v1/status", timeout=2) as reply:
        return dict(json.load(reply))
    return {}


def select_fields(status: dict[str, Any], names: tuple[str, ...]) -> Row:
    """Returns -1 for a field that is null or missing."""
    return {name: -1 if status.get(name) is None else int(status[name]) for name in names}


def read_stat_fields(path: str) -> list[str]:
    """Returns the fields of a `stat` file from the third on."""
    return Path(path).read_text().rpartition(") ")[2].split()


def read_cpu_ms(pid: int) -> int:
    fields = read_stat_fields(f"/proc/{pid}/stat")
    return (int(fields[11]) + int(fields[12])) * TICK_MS


def read_process(node: Node) -> Row:
    """Reads CPU time, time in the run queue, threads in uninterruptible sleep, memory and disk transfers."""
    row = Counter[str]()
    with contextlib.suppress(OSError):
        row["cpu_ms"] = read_cpu_ms(node.pid)
        row["resident_bytes"] = int(read_stat_fields(f"/proc/{node.pid}/stat")[21]) * os.sysconf("SC_PAGE_SIZE")
        for thread in os.listdir(f"/proc/{node.pid}/task"):
            with contextlib.suppress(OSError):
                path = f"/proc/{node.pid}/task/{thread}"
                row["disk_thread_count"] += read_stat_fields(f"{path}/stat")[0] == "D"
                queue_ns = int(Path(f"{path}/schedstat").read_text().split()[1])
                node.totals["run_queue_ms"] += max(0, queue_ns - node.queue_ns_by_thread.get(thread, 0)) // 10**6
                node.queue_ns_by_thread[thread] = queue_ns
        transfers = dict(line.split(": ") for line in Path(f"/proc/{node.pid}/io").read_text().splitlines())
        row["disk_read_bytes"], row["disk_write_bytes"] = int(transfers["read_bytes"]), int(transfers["write_bytes"])
    return row


def measure_files(node: Node) -> Row:
    """Returns the allocated bytes of each raw epoch, and of each other top-level entry of the data directory."""
    sizes, root = Counter[str](), node.directory / "data"
    for directory, _, names in os.walk(root):
        for path in (Path(directory, name) for name in names):
            with contextlib.suppress(OSError):
                top_name, metadata = path.relative_to(root).parts[0], path.stat()
                epoch = re.search(r"\d+", path.name) if top_name == "raw" else None
                kind = f"raw_{int(epoch[0])}" if epoch else mask_numbers(top_name)
                sizes[f"file_{kind}_bytes"] += min(metadata.st_size, metadata.st_blocks * 512)
    return {name: size for name, size in sizes.items() if size >= 100_000}


class SocketSampler:
    """Sums TCP bytes by the peer's class. It misses what a socket carries between its last sample and its close."""

    def __init__(self, host_classes: dict[str, str]) -> None:
        self.host_classes = host_classes
        self.counters_by_socket: dict[tuple[str, ...], dict[str, int]] = {}

    def sample_sockets(self, nodes: dict[int, Node]) -> dict[int, Counter[str]]:
        """Adds the new bytes to each node's totals, and returns its counts of sockets by pid."""
        text = subprocess.run(["ss", "-tinpHO4", "state", "established"], capture_output=True, text=True).stdout
        counts: dict[int, Counter[str]] = defaultdict(Counter)
        previous_counters, self.counters_by_socket = self.counters_by_socket, {}
        for line in text.splitlines():
            if not (match := SOCKET_PATTERN.search(line)) or not (node := nodes.get(int(match[4]))):
                continue
            local_port, remote_port = int(match[1]), int(match[3])
            api_port = int(node.api_address.split(":")[1])
            if local_port == api_port or not (peer_class := self.host_classes.get(match[2])):
                continue
            if peer_class == "holder" and remote_port in LISTEN_PORTS and local_port != api_port - 1:
                peer_class = "dialed_holder"
            counters = {name: int(value) for name, value in SOCKET_COUNTER_PATTERN.findall(line)}
            self.counters_by_socket[match.groups()] = counters
            previous = previous_counters.get(match.groups(), {})
            node.totals["opened_socket_count"] += match.groups() not in previous_counters
            deltas = Counter({name: max(0, value - previous.get(name, 0)) for name, value in counters.items()})
            node.totals[f"from_{peer_class}_bytes"] += deltas["received"]
            node.totals[f"to_{peer_class}_bytes"] += deltas["acked"]
            node.totals["retransmitted_bytes"] += deltas["retrans"]
            counts[node.pid][f"{peer_class}_socket_count"] += 1
            counts[node.pid][f"{peer_class}_sender_count"] += deltas["received"] >= ACTIVE_SOCKET_BYTES
            counts[node.pid]["receiver_count"] += deltas["acked"] >= ACTIVE_SOCKET_BYTES
        return counts


def read_host(nodes: dict[int, Node]) -> Row:
    """Reads the machine's CPU time by state, stall times, disk time and TCP counters."""
    names = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
    ticks = Path("/proc/stat").read_text().split()[1:]
    row = {f"{name}_ms": int(count) * TICK_MS for name, count in zip(names, ticks, strict=False)}
    row["sampler_ms"] = int(sum(os.times()[:4]) * 1000)
    with contextlib.suppress(OSError, StopIteration):
        row["runner_ms"] = read_cpu_ms(int(read_stat_fields(f"/proc/{next(iter(nodes))}/stat")[1]))
    for resource in ("cpu", "io", "memory"):
        with contextlib.suppress(OSError):
            stall_us = Path(f"/proc/pressure/{resource}").read_text().split()[4].removeprefix("total=")
            row[f"{resource}_stall_ms"] = int(stall_us) // 1000
    row["disk_busy_ms"] = max(int(line.split()[12]) for line in Path("/proc/diskstats").read_text().splitlines())
    tcp_lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    tcp = dict(zip(*tcp_lines, strict=True))
    row |= {name: int(tcp[name]) for name in ("ActiveOpens", "PassiveOpens", "OutSegs", "RetransSegs")}
    row["available_bytes"] = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) * 1024
    return row


def record_samples(host_classes: dict[str, str], work_directory: Path, output: Path, start_time: int) -> None:
    """Appends a JSON line `[kind, node, value]` for each sample. Joiners' progress is sampled every second."""
    nodes: dict[int, Node] = {}
    sockets, next_sample_s = SocketSampler(host_classes), 0.0
    time.sleep(max(0, start_time - time.time()))
    with output.open("a", buffering=1) as file, ThreadPoolExecutor(8) as executor:

        def write_line(kind: str, name: str, value: object) -> None:
            file.write(json.dumps([kind, name, value]) + "\n")

        while True:
            for node in find_new_nodes(work_directory, set(nodes), host_classes):
                nodes[node.pid] = node
                write_line("profile", node.name, {key: node.profile[key] for key in PROFILE_FIELDS})
            is_full_sample = time.time() - start_time >= next_sample_s
            sampled_nodes = [node for node in nodes.values() if is_full_sample or node.is_joining]
            # The threads' states are read first, since a request for the status wakes them.
            processes = {node.pid: read_process(node) for node in sampled_nodes if is_full_sample}
            timestamp = {"time_ms": int((time.time() - start_time) * 1000)}
            statuses = list(executor.map(fetch_status, sampled_nodes))
            socket_counts = sockets.sample_sockets(nodes) if is_full_sample else {}
            for node, status in zip(sampled_nodes, statuses, strict=True):
                if node.is_joining and status:
                    write_line("progress", node.name, timestamp | select_fields(status, PROGRESS_FIELDS))
                    node.is_joining = not status["ready"]
                if not is_full_sample:
                    continue
                row = timestamp | select_fields(status, STATUS_FIELDS) | processes[node.pid] | measure_files(node)
                write_line("samples", node.name, {**row, **node.totals, **socket_counts[node.pid]})
                dropped = {(peer["key"], peer["address"], peer["reason"]) for peer in status.get("dropped_peers", [])}
                for _, address, reason in dropped - node.dropped_peers:
                    write_line("drops", node.name, f"{host_classes.get(address.split(':')[0])}: {mask_numbers(reason)}")
                node.dropped_peers |= dropped
            if is_full_sample:
                write_line("samples", "host", timestamp | read_host(nodes))
                next_sample_s = ((time.time() - start_time) // SAMPLE_INTERVAL_S + 1) * SAMPLE_INTERVAL_S
            time.sleep(1 - time.time() % 1)


def encode_columns(rows: list[Row]) -> dict[str, list[int]]:
    """Returns each column as differences, with `_bytes` in units of 10 KB and `_ms` in units of 10 ms."""
    columns = {}
    for name in sorted({name for row in rows for name in row}):
        unit = 10_000 if name.endswith("_bytes") else 10 if name.endswith("_ms") else 1
        values = [row.get(name, 0) // unit for row in rows]
        columns[name] = [value - previous for previous, value in zip([0, *values], values, strict=False)]
    return columns


def reduce_log(path: Path, max_line_count: int) -> tuple[Counter[str], list[str]]:
    """Returns the count of each form of line, and the first and last lines of each form, except bans."""
    lines_by_form = defaultdict(list)
    for line in path.read_text(errors="replace").splitlines():
        lines_by_form[mask_numbers(line)].append(line)
    kept_lines = set()
    for form, lines in lines_by_form.items():
        if max_line_count and "banned a peer" not in form:
            kept_lines |= {*lines[:max_line_count], *lines[-max_line_count:]}
    counts = Counter({form: len(lines) for form, lines in lines_by_form.items()})
    return counts, [mask_text(line) for line in sorted(kept_lines)]


def reduce_report(host_classes: dict[str, str], work_directory: Path, report_path: Path) -> dict[str, Any]:
    """Shortens the keys, and replaces the responses that liars and undialable nodes received by their sums.

    A merge only compares keys, and ignores responses from an IP address that several nodes share.
    """
    text = re.sub(r'"([0-9a-f]{64})"', lambda key: f'"{key[1][:KEY_PREFIX_LENGTH]}"', report_path.read_text())
    report, responses = json.loads(text), defaultdict[str, Counter[str]](Counter)
    for path in work_directory.glob("*/*/launch.json"):
        history = report["link_log"].get(json.loads(path.read_text())["profile"]["address"], {})
        for response in history.pop("relay_payloads", []):
            size, minute = response["byte_count"], int(response["time_s"] // 60)
            size_class = f"{size:.1e}" if size >= 200_000 else f"{size:.0e}" if size >= 10_000 else "0"
            responses[path.parent.name][f"{host_classes.get(response['sender'])} {size_class} {minute}"] += 1
    return {"report": report, "responses": responses}


def pack_samples(
    host_classes: dict[str, str],
    work_directory: Path,
    samples_path: Path,
    report_path: Path,
    output: Path,
    max_bytes: int,
) -> None:
    """Writes one compressed JSON document, with as many log lines as fit in `max_bytes`."""
    values: dict[str, dict[str, list[Any]]] = defaultdict(lambda: defaultdict(list))
    for line in samples_path.read_text().splitlines():
        with contextlib.suppress(ValueError):
            kind, name, value = json.loads(line)
            values[kind][name].append(value)
    pack: dict[str, Any] = {
        "profiles": {name: profiles[0] for name, profiles in values["profile"].items()},
        "drops": {name: Counter(reasons) for name, reasons in values["drops"].items()},
    }
    for kind in ("samples", "progress"):
        pack[kind] = {name: encode_columns(rows) for name, rows in values[kind].items()}
    if report_path.exists():
        pack |= reduce_report(host_classes, work_directory, report_path)
    for max_line_count in (60, 8, 1, 0):
        pack["logs"] = {path.parent.name: reduce_log(path, max_line_count) for path in work_directory.glob("*/*/*.log")}
        output.write_bytes(lzma.compress(json.dumps(pack, separators=(",", ":")).encode(), preset=4))
        if output.stat().st_size <= max_bytes:
            return
    sys.exit(f"{output} has {output.stat().st_size} bytes without log lines, over MAX_BYTES = {max_bytes}")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["record", scenario, hosts, work, samples, start]:
            record_samples(classify_hosts(Path(scenario), Path(hosts)), Path(work), Path(samples), int(start))
        case ["pack", scenario, hosts, work, samples, report, output, max_size]:
            classes = classify_hosts(Path(scenario), Path(hosts))
            pack_samples(classes, Path(work), Path(samples), Path(report), Path(output), int(max_size))
        case _:
            sys.exit(__doc__)
