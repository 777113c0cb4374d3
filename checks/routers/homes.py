"""Hosts behind nftables routers, and the nodes on them."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from uplink.link import Namespace, create_namespace

PEER_PORT = 7410
API_URL = "http://127.0.0.1:7411/v1"
TIMEOUT_S = 150
ROUTER_RULES = """
table ip router {
    chain translate { type nat hook postrouting priority srcnat; oifname wan masquerade %s; }
    chain count {
        type filter hook prerouting priority raw;
        iifname wan ip saddr 10.2.0.0/16 tcp sport 7410 tcp flags == syn counter;
    }
    chain input { type filter hook input priority filter; iifname wan drop; }
}
"""


def attach_namespace(gateway: Namespace, subnet: str) -> Namespace:
    """Creates a namespace with the address `subnet`.2 and a default route through `gateway`."""
    host = create_namespace()
    device = f"lan{host.process_id}"
    gateway.run_commands(
        f"ip link add {device} type veth peer name wan netns {host.process_id}",
        f"ip address add {subnet}.1/24 dev {device}",
        f"ip link set {device} up",
        "sysctl net.ipv4.ip_forward=1",
    )
    host.run_commands(f"ip address add {subnet}.2/24 dev wan", "ip link set wan up")
    host.run_commands(f"ip route add default via {subnet}.1")
    return host


def create_home(backbone: Namespace, index: int, masquerade_flags: str = "") -> tuple[Namespace, Namespace]:
    """Returns a router and the host behind it."""
    router = attach_namespace(backbone, f"10.2.{index}")
    subprocess.run(router.build_command("nft", "-f", "-"), input=ROUTER_RULES % masquerade_flags, text=True, check=True)
    return router, attach_namespace(router, "192.168.0")


def wait_until(description: str, is_done: Callable[[], bool], timeout_s: float = TIMEOUT_S) -> None:
    start_time = time.monotonic()
    while not is_done():
        if time.monotonic() - start_time > timeout_s:
            sys.exit(f"FAIL not within {timeout_s} s: {description}")
        time.sleep(0.5)
    print(f"{description} after {time.monotonic() - start_time:.1f} s")


def read_status(host: Namespace) -> dict[str, object]:
    curl = "curl --silent --fail --retry 20 --retry-delay 1 --retry-connrefused --noproxy *"
    return dict(json.loads(host.run_commands(f"{curl} {API_URL}/status")))


class Launcher:
    """Generates a chain in `directory`, and starts its nodes."""

    def __init__(self, target_directory: Path, directory: Path, chain_arguments: list[str]) -> None:
        self.binary, self.directory = target_directory / "cistern", directory
        genesis, generator = directory / "genesis.toml", target_directory / "examples/generate_chain"
        subprocess.check_output([generator, *chain_arguments, "--genesis", genesis, "--output", directory / "chain"])
        (directory / "released-genesis.toml").write_text(genesis.read_text().partition("[certificates]")[0])

    def start_node(self, host: Namespace, binary: Path, *options: str) -> subprocess.Popen[bytes]:
        genesis = self.directory / ("genesis.toml" if binary == self.binary else "released-genesis.toml")
        paths = ["--genesis", genesis, "--data-dir", self.directory / str(host.process_id)]
        addresses = ["--listen", f"0.0.0.0:{PEER_PORT}", "--peer", f"10.1.0.2:{PEER_PORT}"]
        with (self.directory / f"{host.process_id}.log").open("w") as log:
            command = host.build_command(binary, "node", *paths, *addresses, *options)
            return subprocess.Popen(command, stderr=log, env={**os.environ, "RUST_LOG": "warn"})

    def post_chain(self, host: Namespace) -> None:
        host.run_commands(f"curl --silent --fail --noproxy * --data-binary @{self.directory}/chain {API_URL}/blocks")
