"""Checks that a node with `--max-connections 128` rebuilds history and prunes behind a router that tracks 150 flows.

A third of the 330 public nodes lie. They have loopback addresses, so the routes of 127.0.0.0/8 lead through the router.
"""

import argparse
import os
import re
import subprocess
from pathlib import Path

from routers.homes import create_home, read_status, wait_until
from uplink.link import Namespace

MAX_FLOW_COUNT = 150
MAX_CONNECTION_COUNT = 128
EPOCH_BYTES = 8 << 20
SEAL_TIMEOUT_S = 300
# The third epoch is sealed after about 100 s. The low `min_saved_slices` spares the host the public nodes' tours.
SCENARIO = """
timeout_s = 600
[ledger]
history_bytes = "17 MB"
tail_bytes = "8.2 MB"
block_bytes = "100 KB"
live_block_bytes = "10 KB"
block_interval_ms = 5000
epoch_bytes = "8 MiB"
[[group]]
name = "honest"
count = 220
state = "stored"
min_saved_slices = 8
[[group]]
name = "poisoner"
count = 55
state = "stored"
min_saved_slices = 8
behaviors = [{ kind = "corrupt" }]
[[group]]
name = "staller"
count = 55
state = "stored"
min_saved_slices = 8
behaviors = [{ kind = "stall", mode = "silence" }]
"""
FLOW_RULES = f"""
table ip flows {{
    chain bound {{
        type filter hook forward priority filter;
        ct state new ct count over {MAX_FLOW_COUNT} counter drop;
    }}
}}
"""
# A node reports loopback addresses only to a peer that has one.
BACKBONE_RULES = """
table ip backbone {
    chain translate { type nat hook input priority 100; ip saddr 10.2.0.2 snat to 127.200.0.2; }
}
"""


def start_testnet(target_directory: Path, directory: Path) -> tuple[str, list[str]]:
    """Returns the genesis path and the seed addresses."""
    scenario_path, log_path = directory / "scenario.toml", directory / "testnet.log"
    scenario_path.write_text(SCENARIO)
    with log_path.open("w") as log:
        command = [target_directory / "cistern-testnet", "up", scenario_path, "--work-dir", directory / "testnet"]
        subprocess.Popen(list(map(str, command)), stdout=log)

    def read_values(key: str) -> list[str]:
        return re.findall(rf"^{key} (\S+).*\n", log_path.read_text(), re.MULTILINE)

    wait_until("the public nodes are up", lambda: bool(read_values("seed")), SEAL_TIMEOUT_S)
    return read_values("genesis")[0], read_values("seed")


def check_flows(arguments: argparse.Namespace, directory: Path) -> bool:
    backbone = Namespace(os.getpid())
    backbone.run_commands("ip link set lo up")
    router, host = create_home(backbone, 0)
    for namespace in backbone, router, host:
        namespace.run_commands("sysctl net.ipv4.conf.all.route_localnet=1")
    for namespace in router, host:
        namespace.run_commands("ip address del 127.0.0.1/8 dev lo", "ip address add 127.0.0.1/32 dev lo")
    for namespace, rules in (backbone, BACKBONE_RULES), (router, FLOW_RULES):
        subprocess.run(namespace.build_command("nft", "-f", "-"), input=rules, text=True, check=True)
    genesis_path, seed_addresses = start_testnet(arguments.target_directory, directory)

    options = ["--genesis", genesis_path, "--data-dir", directory / "joiner", "--max-connections", MAX_CONNECTION_COUNT]
    options += [word for address in seed_addresses for word in ("--peer", address)]
    command = host.build_command(arguments.target_directory / "cistern", "node", *options)
    subprocess.Popen(command, env={**os.environ, "RUST_LOG": "warn"})
    wait_until("the joiner has rebuilt history", lambda: read_status(host)["ready"] is True)
    status = read_status(host)
    epoch_count = int(str(status["sealed_epoch_count"]))
    has_raw_tail = int(str(status["stored_bytes"])) > EPOCH_BYTES // 2

    def has_pruned() -> bool:
        status = read_status(host)
        return status["slice_epoch_count"] == epoch_count + 1 and int(str(status["stored_bytes"])) < EPOCH_BYTES // 2

    wait_until("the joiner has pruned the next epoch", has_pruned, SEAL_TIMEOUT_S)
    dropped_count = int(re.findall(r"packets (\d+)", router.run_commands("nft list chain flows bound"))[0])
    has_passed = has_raw_tail and dropped_count == 0
    print(
        f"{'PASS' if has_passed else 'FAIL'} {has_raw_tail=}; the router dropped {dropped_count} packets of new flows"
    )
    return has_passed
