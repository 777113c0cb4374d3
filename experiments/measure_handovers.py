#!/usr/bin/env python3
"""Prints the times to ready of rebuilds and slice joins with 150 validators, a third of peers lying and no link limits.

Usage: python3 experiments/measure_handovers.py CISTERN_TESTNET (standard | reference) SEED

The standard ledger has a handover in every 50th block. Both ledgers have a certificate in every block. The rebuild is
that of `fat-pipe.toml`, and the 16 slice joins are on the network of `handovers.toml`.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO_DIRECTORY = Path(__file__).parent.parent / "scenarios"
# With a manifest key, stored nodes start with certificate shards. Otherwise each would first verify all certificates.
LEDGER_KEYS = """[ledger]
validator_count = 150
handover_interval = 50
certificate_interval = 1
manifest_key_count = 1
"""


def main() -> None:
    if len(sys.argv) != 4 or sys.argv[2] not in ("standard", "reference"):
        sys.exit(__doc__)
    binary, ledger, seed = sys.argv[1:]
    rebuild_text = (SCENARIO_DIRECTORY / "fat-pipe.toml").read_text().replace("[ledger]\n", LEDGER_KEYS)
    rebuild_text = rebuild_text.replace("timeout_s = 40", "timeout_s = 90")
    join_text = (SCENARIO_DIRECTORY / "handovers.toml").read_text()
    join_text = re.sub(r'name = "rebuilder".*(name = "copier"\ncount) = 1', r"\1 = 16", join_text, flags=re.DOTALL)
    for group_name, text in [("newcomer", rebuild_text), ("copier", join_text)]:
        with tempfile.TemporaryDirectory() as directory:
            scenario_path, report_path = Path(directory, "scenario.toml"), Path(directory, "report.json")
            scenario_path.write_text(text if ledger == "standard" else text.replace("\nhandover_interval = 50", ""))
            command = [binary, "run", str(scenario_path), "--seed", seed, "--report", str(report_path)]
            result = subprocess.run(command, capture_output=True, text=True)
            if result.returncode != 0:
                print(f"{ledger} seed {seed} {group_name} failed: {result.stderr[-200:]}{result.stdout[-400:]}")
                continue
            group = json.loads(report_path.read_text())["groups"][group_name]
            times = group["ready_s"]
            print(
                f"{ledger} seed {seed} {group_name}: ready p50 {times['p50']:.2f} s, max {times['max']:.2f} s, "
                f"CPU {group['cpu_s']:.1f} s, {group['honest_banned_count']} honest bans"
            )


if __name__ == "__main__":
    main()
