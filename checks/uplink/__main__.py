"""Checks that a node fills its uplink with history and keeps the modem's queue short. Needs root.

Clients request its blocks in batches of about the size of a droplet.
"""

import argparse
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

from .link import BYTES_PER_MBIT, HOME_IP_ADDRESS, HomeLink, Namespace, run_isolated

MIN_UTILIZATION = 0.9
MAX_MEDIAN_DELAY_MS = 150
WARM_UP_S = 15
MEASUREMENT_S = 30
SAMPLE_INTERVAL_S = 0.1
HOME_ADDRESS = f"{HOME_IP_ADDRESS}:7410"
CHAIN_ARGUMENTS = ["--ledger", "reference", "--block-count", "2000", "--max-block-bytes", "200000"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checks/run uplink", description=__doc__)
    parser.add_argument("target_directory", type=Path, help="contains cistern and examples/generate_chain")
    parser.add_argument("--uplink-mbit", type=float, default=12)
    parser.add_argument("--client-count", type=int, default=12)
    parser.add_argument("--slow-client-count", type=int, default=0, help="clients that read 10 kB/s")
    parser.add_argument("--congestion-control", help="the home node's algorithm (default: the kernel's)")
    return parser.parse_args()


def start_nodes(arguments: argparse.Namespace, link: HomeLink, directory: Path) -> None:
    binary, genesis, chain = arguments.target_directory / "cistern", directory / "genesis.toml", directory / "chain"

    def start_node(namespace: Namespace, ip_address: str, *options: str) -> None:
        paths = ["--genesis", genesis, "--data-dir", directory / ip_address]
        command = namespace.build_command(binary, "node", *paths, "--listen", f"{ip_address}:7410", *options)
        subprocess.Popen(command, env={**os.environ, "RUST_LOG": "error"})

    generator = arguments.target_directory / "examples/generate_chain"
    subprocess.check_output([generator, *CHAIN_ARGUMENTS, "--genesis", genesis, "--output", chain])
    import_arguments: list[str | Path] = ["--genesis", genesis, "--data-dir", directory / HOME_IP_ADDRESS, chain]
    subprocess.check_output([binary, "import", *import_arguments], stderr=subprocess.STDOUT)
    start_node(link.home, HOME_IP_ADDRESS)
    for index, (ip_address, client) in enumerate(link.clients.items()):
        limit = ["--download-limit", "10kB"] if index < arguments.slow_client_count else []
        start_node(client, ip_address, "--peer", HOME_ADDRESS, *limit)


def check_uplink(arguments: argparse.Namespace, directory: Path) -> bool:
    client_count = arguments.client_count + arguments.slow_client_count
    link = HomeLink(arguments.uplink_mbit, [f"10.64.{index}.1" for index in range(client_count)])
    if arguments.congestion_control:
        link.home.run_commands(f"sysctl net.ipv4.tcp_congestion_control={arguments.congestion_control}")
    start_nodes(arguments, link, directory)
    time.sleep(WARM_UP_S)
    start_time, samples = time.monotonic(), [link.read_counters()]
    while (elapsed_s := time.monotonic() - start_time) < MEASUREMENT_S:
        time.sleep(SAMPLE_INTERVAL_S)
        samples.append(link.read_counters())
    bytes_per_s = arguments.uplink_mbit * BYTES_PER_MBIT
    utilization: float = (samples[-1][0] - samples[0][0]) / elapsed_s / bytes_per_s
    deciles_ms: list[float] = statistics.quantiles([1000 * backlog / bytes_per_s for _, backlog in samples], n=10)
    has_passed = utilization >= MIN_UTILIZATION and deciles_ms[4] <= MAX_MEDIAN_DELAY_MS
    print(
        f"{'PASS' if has_passed else 'FAIL'} {' '.join(sys.argv[2:])}: utilization {utilization:.3f} "
        f"(minimum {MIN_UTILIZATION}), queue p50 {deciles_ms[4]:.0f} ms (maximum {MAX_MEDIAN_DELAY_MS}), "
        f"p90 {deciles_ms[8]:.0f} ms"
    )
    return has_passed


def main() -> None:
    arguments = parse_arguments()
    run_isolated("uplink", lambda directory: check_uplink(arguments, directory))


if __name__ == "__main__":
    main()
