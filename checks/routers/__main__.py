"""Checks that nodes behind separate nftables routers connect directly. Needs root and `nft`.

The public nodes are paused while blocks are posted, so only a direct connection can carry them. A third node is
behind a router that randomizes ports: its attempts must fail quietly, and it must get the blocks from the public nodes.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from uplink.link import Namespace, create_namespace, run_isolated

PEER_PORT = 7410
API_URL = "http://127.0.0.1:7411/v1"
PUBLIC_NODE_COUNT = 4
BLOCK_COUNT = 200
TIMEOUT_S = 150
# One attempt from each of the two other homes, and 7 SYNs within an attempt's 5 s.
MAX_SYN_COUNT = 14
CHAIN_ARGUMENTS = ["--ledger", "reference", "--certify-all", "--block-count", str(BLOCK_COUNT)]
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


def has_direct_connection(host: Namespace) -> bool:
    return bool(host.run_commands("ss --no-header --tcp state established dst 10.2.0.0/16"))


def has_all_blocks(host: Namespace) -> bool:
    status = json.loads(host.run_commands(f"curl --silent --fail --noproxy * {API_URL}/status"))
    return bool(status["held_height"] == BLOCK_COUNT - 1)


def count_syns(router: Namespace) -> int:
    """Returns the SYNs that `router` has received from the listening ports of the other homes."""
    return int(re.findall(r"packets (\d+)", router.run_commands("nft list chain router count"))[0])


def check_routers(arguments: argparse.Namespace, directory: Path) -> bool:
    binary, genesis, chain = arguments.target_directory / "cistern", directory / "genesis.toml", directory / "chain"
    generator = arguments.target_directory / "examples/generate_chain"
    subprocess.check_output([generator, *CHAIN_ARGUMENTS, "--genesis", genesis, "--output", chain])
    released_genesis = directory / "released-genesis.toml"
    released_genesis.write_text(genesis.read_text().partition("[certificates]")[0])

    def start_node(host: Namespace, node_binary: Path) -> subprocess.Popen[bytes]:
        node_genesis = genesis if node_binary == binary else released_genesis
        paths = ["--genesis", node_genesis, "--data-dir", directory / str(host.process_id)]
        addresses = ["--listen", f"0.0.0.0:{PEER_PORT}", "--peer", f"10.1.0.2:{PEER_PORT}"]
        with (directory / f"{host.process_id}.log").open("w") as log:
            command = host.build_command(node_binary, "node", *paths, *addresses)
            return subprocess.Popen(command, stderr=log, env={**os.environ, "RUST_LOG": "warn"})

    backbone = create_namespace()
    public_binaries = [binary, *filter(None, [arguments.released_binary])] * PUBLIC_NODE_COUNT
    public_hosts = [attach_namespace(backbone, f"10.1.{index}") for index in range(len(public_binaries))]
    public_nodes = list(map(start_node, public_hosts, public_binaries))
    (_, sender), (_, receiver) = create_home(backbone, 0), create_home(backbone, 1)
    randomizing_router, randomized = create_home(backbone, 2, "fully-random")
    for host in sender, receiver, randomized:
        start_node(host, binary)

    wait_until("two homes are connected", lambda: has_direct_connection(sender) and has_direct_connection(receiver))
    wait_until("the randomizing router got a SYN", lambda: count_syns(randomizing_router) > 0)
    time.sleep(10)
    for node in public_nodes:
        node.send_signal(signal.SIGSTOP)
    sender.run_commands(f"curl --silent --fail --noproxy * --data-binary @{chain} {API_URL}/blocks")
    wait_until("the blocks crossed both routers", lambda: has_all_blocks(receiver))
    is_isolated = not has_direct_connection(randomized) and not has_all_blocks(randomized)
    for node in public_nodes:
        node.send_signal(signal.SIGCONT)
    wait_until("all other nodes have the blocks", lambda: all(map(has_all_blocks, [randomized, *public_hosts])))

    syn_count, warnings = count_syns(randomizing_router), (directory / f"{randomized.process_id}.log").read_text()
    has_passed = is_isolated and syn_count <= MAX_SYN_COUNT and not warnings
    print(
        f"{'PASS' if has_passed else 'FAIL'} behind the randomizing router: no direct connection {is_isolated}, "
        f"{syn_count} SYNs (maximum {MAX_SYN_COUNT}), warnings {warnings!r}"
    )
    return has_passed


def main() -> None:
    parser = argparse.ArgumentParser(prog="checks/run routers", description=__doc__)
    parser.add_argument("target_directory", type=Path, help="contains cistern and examples/generate_chain")
    parser.add_argument("--released-binary", type=Path, help="half of the public nodes run this `cistern`")
    arguments = parser.parse_args()
    run_isolated("routers", lambda directory: check_routers(arguments, directory))


if __name__ == "__main__":
    main()
