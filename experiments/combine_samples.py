"""Combines the packs of `sample_host.py` into one archive, and extracts the reports for `cistern-testnet merge`.

    combine_samples.py EPOCH_BLOCK_COUNT ARCHIVE REPORT_DIRECTORY PACK...

Each PACK is named `HOST_INDEX.json.xz`. `load_archive` reads ARCHIVE, whose times are on the run's clock.
"""

import json
import lzma
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

from sample_host import SAMPLE_INTERVAL_S

Columns = dict[str, list[float]]
Record = dict[str, Any]
# The interval in seconds and the unit of each column that the archive keeps.
Resolutions = dict[str, tuple[int, float]]

PEER_CLASSES = ("dialed_holder", "holder", "joiner", "liar")
LIAR_RESOLUTIONS: Resolutions = {
    **{f"{direction}_{peer}_bytes": (60, 1e6) for direction in ("from", "to") for peer in PEER_CLASSES},
    "cpu_s": (60, 0.5),
}
HONEST_RESOLUTIONS: Resolutions = {
    **dict.fromkeys(("ready", "saved_height", "delivered_height"), (5, 1)),
    **dict.fromkeys(("file_raw_0_bytes", "file_raw_1_bytes"), (5, 2e6)),
    **dict.fromkeys(("file_raw_2_bytes", "remaining_bytes"), (5, 2e6)),
    **dict.fromkeys(("downloaded_bytes", "uploaded_bytes", "verified_bytes"), (10, 1e6)),
    **{f"{direction}_{peer}_bytes": (10, 1e6) for direction in ("from", "to") for peer in PEER_CLASSES},
    **{f"{peer}_{kind}_count": (20, 1) for kind in ("socket", "sender") for peer in PEER_CLASSES},
    **dict.fromkeys(("header_height", "held_height", "receiver_count", "banned_peer_count"), (20, 1)),
    **dict.fromkeys(("cpu_s", "run_queue_s"), (20, 0.2)),
    **dict.fromkeys(("resident_bytes", "disk_write_bytes"), (60, 1e7)),
    "opened_socket_count": (60, 10),
}
HOST_STATES = ("user", "system", "softirq", "steal", "idle", "iowait")
HOST_RESOLUTIONS: Resolutions = {
    **{f"{name}_s": (20, 0.2) for name in (*HOST_STATES, "sampler", "runner", "io_stall", "disk_busy")},
    **dict.fromkeys(("ActiveOpens", "PassiveOpens", "RetransSegs"), (60, 100)),
    "OutSegs": (60, 10_000),
}
# The archive keeps the logs of this many of the last joiners of each group, and those of nodes with a violation.
LAST_JOINER_COUNT = 10


@dataclass
class Series:
    """Values at the times 0, `interval_s`, 2 * `interval_s` and so on. They are 0 before the node's start."""

    interval_s: int
    values: list[float]

    def interpolate_value(self, time_s: float) -> float:
        index, remainder_s = divmod(time_s, self.interval_s)
        before, after = (self.values[min(int(index) + offset, len(self.values) - 1)] for offset in (0, 1))
        return before + (after - before) * remainder_s / self.interval_s


def decode_columns(columns: dict[str, list[int]]) -> Columns:
    """Inverts `sample_host.encode_columns`, and converts each `_ms` column to an `_s` column."""
    decoded = {}
    for name, differences in columns.items():
        unit = 10_000 if name.endswith("_bytes") else 0.01 if name.endswith("_ms") else 1
        decoded[name[:-2] + "s" if name.endswith("_ms") else name] = [unit * value for value in accumulate(differences)]
    return decoded


def resample_columns(columns: Columns, resolutions: Resolutions) -> dict[str, list[int]]:
    """Returns the differences between the samples nearest to each multiple of a column's interval, in its unit."""
    times, resampled = columns["time_s"], {}
    for name, (interval_s, unit) in resolutions.items():
        source, values = columns.get(name, [0] * len(times)), [0]
        for time_s in range(0, round(times[-1]) + 1, interval_s):
            index = bisect_left(times, time_s - SAMPLE_INTERVAL_S / 2)
            values.append(round(source[index] / unit) if time_s > times[0] - SAMPLE_INTERVAL_S else 0)
        resampled[name] = [after - before for before, after in pairwise(values)]
    return resampled


def transpose_records(records: list[Record], resolutions: Resolutions) -> Record:
    """Moves the records' samples into one list for each column, which compresses better."""
    samples = [resample_columns(record.pop("samples"), resolutions) for record in records]
    columns = {name: [columns[name] for columns in samples] for name in resolutions}
    return {"records": records, "resolutions": resolutions, "columns": columns}


def load_archive(path: Path) -> Record:
    """Returns the archive with a list of records as each of `honest`, `liars` and `hosts`. A column is a `Series`."""
    archive: Record = json.loads(lzma.decompress(path.read_bytes()))
    for key in ("honest", "liars", "hosts"):
        table, archive[key] = archive[key], archive[key]["records"]
        for name, (interval_s, unit) in table["resolutions"].items():
            for record, differences in zip(archive[key], table["columns"][name], strict=True):
                record[name] = Series(interval_s, [unit * value for value in accumulate(differences)])
    return archive


def describe_join(name: str, pack: Record, epoch_block_count: int) -> Record:
    """Returns when a joiner started, and when it first had 100 peers, the headers, each epoch and readiness."""
    checkpoint, record = pack["report"]["checkpoint"], pack["report"]["nodes"][name]
    start_s = checkpoint["nodes"][name]["first_start_unix_ms"] / 1000 - checkpoint["start_unix_s"]
    progress, tip_height = decode_columns(pack["progress"][name]), record["lacked_heights"]["end"] - 1
    thresholds = {"peers": ("connected_peer_count", 100), "headers": ("header_height", tip_height)}
    thresholds |= {f"epoch_{epoch}": ("delivered_height", (epoch + 1) * epoch_block_count - 1) for epoch in range(3)}
    milestones = {}
    for milestone, (column, threshold) in thresholds.items():
        times = [
            time_s for time_s, value in zip(progress["time_s"], progress[column], strict=True) if value >= threshold
        ]
        if times:
            milestones[milestone] = round(times[0], 1)
    if ready := record["ready"]:
        milestones["ready"] = round(start_s + ready["elapsed"]["secs"] + ready["elapsed"]["nanos"] / 1e9, 2)
    return {"start_s": round(start_s, 2), "milestones": milestones}


def remove_ordinary_logs(nodes: list[Record]) -> None:
    joiners_by_group = defaultdict(list)
    for node in nodes:
        if "milestones" in node:
            joiners_by_group[node["group"]].append((node["milestones"].get("ready", 1e9), node["name"]))
    last_names = {name for joiners in joiners_by_group.values() for _, name in sorted(joiners)[-LAST_JOINER_COUNT:]}
    for node in nodes:
        if node["name"] not in last_names and not node["violations"]:
            del node["log"]


def combine_packs(epoch_block_count: int, report_directory: Path, pack_paths: list[Path]) -> Record:
    """Omits the machines without a report. Counts of log lines, drops and responses are summed by group."""
    honest_nodes, liars, hosts = [], [], []
    counts = {key: defaultdict[str, Counter[str]](Counter) for key in ("log_lines", "drops", "responses")}
    for host_index, path in sorted((int(path.name.split(".")[0]), path) for path in pack_paths):
        pack = json.loads(lzma.decompress(path.read_bytes()))
        if not (report := pack.get("report")):
            continue
        (report_directory / f"{host_index}.json").write_text(json.dumps(report))
        hosts.append({"host": host_index, "samples": decode_columns(pack["samples"]["host"])})
        for name, profile in pack["profiles"].items():
            node: Record = {
                key: round(value, 2) if isinstance(value, float) else value for key, value in profile.items()
            }
            node |= {"name": name, "host": host_index, "samples": decode_columns(pack["samples"][name])}
            counts["log_lines"][node["group"]].update(pack["logs"][name][0])
            for key in ("drops", "responses"):
                counts[key][node["group"]].update(pack[key].get(name, {}))
            if name not in report["nodes"]:
                liars.append(node)
                continue
            node["log"] = pack["logs"][name][1]
            node["violations"] = [found for found in report["checkpoint"]["violations"] if found["node"] == name]
            honest_nodes.append(
                node | (describe_join(name, pack, epoch_block_count) if name in pack["progress"] else {})
            )
    remove_ordinary_logs(honest_nodes)
    return {
        "honest": transpose_records(sorted(honest_nodes, key=lambda node: node["group"]), HONEST_RESOLUTIONS),
        "liars": transpose_records(sorted(liars, key=lambda node: node["group"]), LIAR_RESOLUTIONS),
        "hosts": transpose_records(hosts, HOST_RESOLUTIONS),
        "counts": counts,
        "start_unix_s": report["checkpoint"]["start_unix_s"],
    }


if __name__ == "__main__":
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    combined = combine_packs(int(sys.argv[1]), Path(sys.argv[3]), [Path(name) for name in sys.argv[4:]])
    Path(sys.argv[2]).write_bytes(lzma.compress(json.dumps(combined, separators=(",", ":")).encode()))
