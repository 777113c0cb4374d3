"""Checks port mapping against miniupnpd, and the records of both address families. Needs root, `nft` and `miniupnpd`.

Every node and router runs in a network namespace of this check.
"""

import argparse
import json
import os
import subprocess
from functools import partial
from pathlib import Path
from typing import Any

from routers.homes import API_URL, PEER_PORT, attach_namespace, wait_until
from uplink.link import Namespace, create_namespace, run_isolated

TIMEOUT_S = 60
LIFETIME_S = 4
# miniupnpd refuses a private or reserved external address. No packet leaves the namespaces.
PUBLIC_PREFIX = "11.0"
IPV6_PREFIX = "2001:db8"
SEED_ADDRESS = f"{PUBLIC_PREFIX}.0.2:{PEER_PORT}"
ROUTER_RULES = """
table inet filter {
    chain miniupnpd {}
    chain prerouting_miniupnpd {}
    chain postrouting_miniupnpd {}
    chain prerouting { type nat hook prerouting priority dstnat; jump prerouting_miniupnpd; }
    chain postrouting { type nat hook postrouting priority srcnat; oifname wan masquerade; }
    chain input { type filter hook input priority filter; iifname wan drop; %s }
    chain count { type filter hook prerouting priority raw; udp dport { 1900, 5351 } counter; }
}
"""
# The first byte of a request is 2 in PCP and 0 in NAT-PMP.
INPUT_RULES = {"PCP": "", "NAT-PMP": "udp dport 5351 @th,64,8 2 drop;", "UPnP": "udp dport 5351 reject;"}


class Network:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory, self.backbone = binary, directory, create_namespace()
        self.node_count = self.router_count = 0
        subprocess.run([binary, "init-network", "--network", "test", directory], check=True, capture_output=True)
        self.backbone.run_commands("sysctl net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0")

    def start_node(self, host: Namespace, *flags: str) -> tuple[subprocess.Popen[bytes], Path]:
        """Returns the process and its log."""
        self.node_count += 1
        paths = ["--genesis", self.directory / "genesis.toml", "--data-dir", self.directory / str(host.process_id)]
        log_path = self.directory / f"{self.node_count}.log"
        environment = {name: value for name, value in os.environ.items() if name != "CISTERN_PORT_MAPPING"}
        with log_path.open("w") as log:
            command = host.build_command(self.binary, "node", *paths, *flags)
            return subprocess.Popen(command, stderr=log, env=environment), log_path

    def create_router(self, protocol: str, host_count: int) -> tuple[Namespace, list[Namespace]]:
        """Returns a router that maps ports only by `protocol`, and the hosts of its link."""
        self.router_count += 1
        router = attach_namespace(self.backbone, f"{PUBLIC_PREFIX}.{self.router_count}")
        rules = ROUTER_RULES % INPUT_RULES[protocol]
        subprocess.run(router.build_command("nft", "-f", "-"), input=rules, text=True, check=True)
        router.run_commands(
            "ip link add lan type bridge",
            "ip address add 192.168.0.1/24 dev lan",
            "ip link set lan up",
            "sysctl net.ipv4.ip_forward=1",
        )
        hosts = [create_namespace() for _ in range(host_count)]
        for index, host in enumerate(hosts, 2):
            router.run_commands(
                f"ip link add port{index} type veth peer name wan netns {host.process_id}",
                f"ip link set port{index} master lan up",
            )
            host.run_commands(
                f"ip address add 192.168.0.{index}/24 dev wan",
                "ip link set wan up",
                "ip route add default via 192.168.0.1",
            )
        config_path = self.directory / f"{router.process_id}.conf"
        config_path.write_text(
            "ext_ifname=wan\nlistening_ip=lan\nenable_natpmp=yes\nenable_upnp=yes\nipv6_disable=yes\n"
            f"min_lifetime={LIFETIME_S - 1}\nmax_lifetime={LIFETIME_S}\nuuid=00000000-0000-0000-0000-000000000001\n"
        )
        command = router.build_command("miniupnpd", "-d", "-f", config_path, "-P", config_path.with_suffix(".pid"))
        subprocess.Popen(command, stderr=subprocess.DEVNULL)
        return router, hosts


def get_status(host: Namespace) -> dict[str, Any]:
    command = host.build_command("curl", "--silent", "--noproxy", "*", f"{API_URL}/status")
    return dict(json.loads(subprocess.run(command, capture_output=True, check=False).stdout or "{}"))


def has_mapped_port(host: Namespace) -> bool:
    return get_status(host).get("mapped_port") is not None


def list_mappings(router: Namespace) -> list[str]:
    rules = router.run_commands("nft list chain inet filter prerouting_miniupnpd")
    return [line for line in rules.splitlines() if "dnat" in line]


def count_requests(router: Namespace) -> int:
    return int(router.run_commands("nft list chain inet filter count").split("packets ")[1].split()[0])


def check_protocol(network: Network, protocol: str) -> None:
    """Two nodes behind one router listen on the same port, so that one gets another external port."""
    router, hosts = network.create_router(protocol, 2)
    nodes = []
    for host, listen_ip in zip(hosts, ["0.0.0.0", "192.168.0.3"], strict=True):
        nodes.append(network.start_node(host, "--peer", SEED_ADDRESS, "--listen", f"{listen_ip}:{PEER_PORT}"))
        wait_until(f"{protocol} mapped a port", partial(has_mapped_port, host), TIMEOUT_S)
    wait_until("both nodes are dialable", lambda: all(get_status(host)["is_dialable"] for host in hosts), TIMEOUT_S)
    ports = [get_status(host)["mapped_port"] for host in hosts]
    assert ports[0] == PEER_PORT != ports[1], ports
    expected = [f"{PUBLIC_PREFIX}.{network.router_count}.2:{port}" for port in ports]
    assert [get_status(host)["advertised_address"] for host in hosts] == expected
    assert all(f"mapped a port by {protocol}" in log_path.read_text() for _, log_path in nodes)
    if protocol == "PCP":
        request_count = count_requests(router)
        wait_until("the lifetime has passed twice", lambda: count_requests(router) >= request_count + 8, TIMEOUT_S)
        assert len(list_mappings(router)) == 2
        assert [get_status(host)["mapped_port"] for host in hosts] == ports
    for process, _ in nodes:
        process.terminate()
        assert process.wait() == 0
    assert not list_mappings(router), list_mappings(router)


def check_mapping(binary: Path, directory: Path) -> bool:
    network = Network(binary, directory)
    seed = attach_namespace(network.backbone, f"{PUBLIC_PREFIX}.0")
    network.start_node(seed, "--listen", f"[::]:{PEER_PORT}")
    silent_router, silent_hosts = network.create_router("PCP", 3)
    network.start_node(silent_hosts[0], "--peer", SEED_ADDRESS, "--port-mapping", "false")
    network.start_node(silent_hosts[1], "--peer", SEED_ADDRESS, "--listen", f"127.0.0.1:{PEER_PORT}")
    network.start_node(silent_hosts[2], "--peer", "127.0.0.1:1")
    for protocol in INPUT_RULES:
        check_protocol(network, protocol)
    assert get_status(silent_hosts[0])["connected_peer_count"] > 0
    assert count_requests(silent_router) == 0
    check_address_families(network)
    print("PASS")
    return True


def check_address_families(network: Network) -> None:
    """A node with a seed in each family advertises an address of each."""
    hosts = [attach_namespace(network.backbone, f"{PUBLIC_PREFIX}.{index}") for index in (100, 101)]
    for index, host in enumerate(hosts):
        network.backbone.run_commands(f"ip address add {IPV6_PREFIX}:{index}::1/64 dev lan{host.process_id} nodad")
        host.run_commands(
            f"ip address add {IPV6_PREFIX}:{index}::2/64 dev wan nodad",
            f"ip route add default via {IPV6_PREFIX}:{index}::1",
        )
    ipv6_addresses = [f"[{IPV6_PREFIX}::2]:{PEER_PORT}", f"[{IPV6_PREFIX}:1::2]:{PEER_PORT}"]
    network.start_node(hosts[0], "--listen", ipv6_addresses[0])
    network.start_node(hosts[1], "--peer", SEED_ADDRESS, "--peer", ipv6_addresses[0])
    expected = [f"{PUBLIC_PREFIX}.101.2:{PEER_PORT}", ipv6_addresses[1]]
    wait_until(
        "both families are advertised", lambda: get_status(hosts[1]).get("advertised_addresses") == expected, TIMEOUT_S
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="checks/run routers.mapping", description=__doc__)
    parser.add_argument("target_directory", type=Path, help="contains cistern")
    binary = parser.parse_args().target_directory / "cistern"
    run_isolated("routers.mapping", lambda directory: check_mapping(binary, directory))


if __name__ == "__main__":
    main()
