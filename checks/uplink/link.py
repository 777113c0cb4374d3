"""A home link in network namespaces: home, a modem with a first-in first-out queue, a delay line, and clients.

Packets between clients bypass the modem. The delay line is a thread that copies packets between TUN devices.
"""

import collections
import fcntl
import json
import os
import select
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

DIRECTORY_VARIABLE = "CISTERN_ISOLATED_DIRECTORY"
HOME_IP_ADDRESS = "10.1.0.2"
BYTES_PER_MBIT = 125_000
QUEUE_S = 1.0
ONE_WAY_DELAY_S = 0.04
MTU_BYTES = 1500
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
IPV4_DESTINATION_BYTES = slice(16, 20)


@dataclass(frozen=True)
class Namespace:
    """The network namespace of a process that lives as long as the PID namespace."""

    process_id: int

    def build_command(self, *arguments: object) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.process_id}/ns/net", *map(str, arguments)]

    def run_commands(self, *command_lines: str) -> str:
        """Returns the concatenated standard output."""
        return "".join(subprocess.check_output(self.build_command(*line.split()), text=True) for line in command_lines)

    def add_tunnel(self, ip_address: str) -> int:
        """Adds a TUN device with the default route, and returns its descriptor."""
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"wan", IFF_TUN_WITHOUT_PACKET_INFO))
        subprocess.run(["ip", "link", "set", "wan", "netns", str(self.process_id)], check=True)
        self.run_commands(f"ip address add {ip_address} dev wan", "ip link set wan up", "ip route add default dev wan")
        return descriptor


def create_namespace() -> Namespace:
    command = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec sleep infinity"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE)
    if process.stdout is None or not process.stdout.readline():
        raise RuntimeError("unshare --net created no namespace")
    return Namespace(process.pid)


def run_isolated(module_name: str, run_check: Callable[[Path], bool]) -> None:
    """Starts `module_name` again in new namespaces, calls `run_check` there with a temporary directory, and exits."""
    # The process id alone does not show isolation: the first process of a container has it too.
    if os.getpid() == 1 and DIRECTORY_VARIABLE in os.environ:
        sys.exit(0 if run_check(Path(os.environ[DIRECTORY_VARIABLE])) else 1)
    # The kernel ends every process and removes every device when the first process of these namespaces exits.
    isolation = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    with tempfile.TemporaryDirectory() as directory:
        command = [*isolation, sys.executable, "-m", module_name, *sys.argv[1:]]
        sys.exit(subprocess.call(command, env={**os.environ, DIRECTORY_VARIABLE: directory}))


def forward_packets(modem_descriptor: int, client_descriptors: dict[bytes, int]) -> None:
    delayed: collections.deque[tuple[float, int, bytes]] = collections.deque()
    descriptors = [modem_descriptor, *client_descriptors.values()]
    while True:
        timeout_s = max(0.0, delayed[0][0] - time.monotonic()) if delayed else None
        for source in select.select(descriptors, [], [], timeout_s)[0]:
            packet = os.read(source, MTU_BYTES)
            destination_address = packet[IPV4_DESTINATION_BYTES]
            if source == modem_descriptor:
                destination = client_descriptors.get(destination_address)
            else:
                # The modem would return a packet for another client through the measured uplink.
                destination = client_descriptors.get(destination_address, modem_descriptor)
            if destination is not None:
                delayed.append((time.monotonic() + ONE_WAY_DELAY_S, destination, packet))
        while delayed and delayed[0][0] <= time.monotonic():
            os.write(*delayed.popleft()[1:])


class HomeLink:
    def __init__(self, uplink_mbit: float, client_ip_addresses: Sequence[str]) -> None:
        self.home, self._modem = create_namespace(), create_namespace()
        self.clients = {ip_address: create_namespace() for ip_address in client_ip_addresses}
        self.home.run_commands(
            f"ip link add lan type veth peer name lan netns {self._modem.process_id}",
            f"ip address add {HOME_IP_ADDRESS}/24 dev lan",
            "ip link set lan gso_max_segs 1 up",
            "ip route add default via 10.1.0.1",
        )
        modem_descriptor = self._modem.add_tunnel("10.2.0.1")
        queue_bytes = round(uplink_mbit * BYTES_PER_MBIT * QUEUE_S)
        self._modem.run_commands(
            "ip address add 10.1.0.1/24 dev lan",
            "ip link set lan up",
            "sysctl net.ipv4.ip_forward=1",
            f"tc qdisc add dev wan root tbf rate {uplink_mbit}mbit burst {4 * MTU_BYTES} limit {queue_bytes}",
        )
        descriptors = {
            socket.inet_aton(address): client.add_tunnel(address) for address, client in self.clients.items()
        }
        threading.Thread(target=forward_packets, args=(modem_descriptor, descriptors), daemon=True).start()

    def read_counters(self) -> tuple[int, int]:
        """Returns the bytes that the uplink has sent, and those in its queue."""
        (statistics,) = json.loads(self._modem.run_commands("tc -json -statistics qdisc show dev wan"))
        return statistics["bytes"], statistics["backlog"]
