"""Measures the kernel's TCP behind a modem's queue, as a reference for the simulator (journal/simulated-tcp.md).

A server has CONNECTION_COUNT connections, and sends a response on SLOT_COUNT of them at a time, in round-robin order.
The client's reply of one byte frees the slot. The server, the modem (`tc tbf`) and the client each get a new network
namespace, and this process forwards and delays the packets between them. Requires root, `ip` and `tc`.
"""

import argparse
import asyncio
import ctypes
import fcntl
import os
import socket
import statistics
import struct
import subprocess
import time
from collections import deque
from pathlib import Path

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
CLIENT_ADDRESS = ("10.2.0.2", 9000)
# The TCP payload of a packet, over its length.
PAYLOAD_FRACTION = 1448 / 1500
PING_INTERVAL_S = 0.05
TCPI_BYTES_RETRANS_OFFSET = 208


def run_command(command_line: str) -> None:
    subprocess.run(command_line.split(), check=True)


def enter_new_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed; the script requires root")


def create_tunnel(name: str, ip_address: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    run_command(f"ip address add {ip_address} dev {name}")
    run_command(f"ip link set {name} txqueuelen 10000 up")
    return descriptor


def forward_packets(source: int, destination: int, delay_s: float) -> None:
    loop = asyncio.get_running_loop()
    loop.add_reader(source, lambda: loop.call_later(delay_s, os.write, destination, os.read(source, 2048)))


def create_socket(kind: socket.SocketKind) -> socket.socket:
    return socket.socket(type=kind | socket.SOCK_NONBLOCK)


def get_retransmitted_bytes(connection: socket.socket) -> int:
    tcp_info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
    return int(struct.unpack_from("Q", tcp_info, TCPI_BYTES_RETRANS_OFFSET)[0])


async def measure_link(options: argparse.Namespace) -> None:
    loop = asyncio.get_running_loop()
    wire_bytes_per_s = options.rate_mbit * 125_000 / PAYLOAD_FRACTION

    enter_new_namespace()
    server_tunnel = create_tunnel("out", "10.1.0.2/8")
    server_sockets = [create_socket(socket.SOCK_STREAM) for _ in range(options.connection_count)]
    idle_sockets = deque(server_sockets)
    ping_sender = create_socket(socket.SOCK_DGRAM)

    enter_new_namespace()
    modem_tunnels = create_tunnel("in", "10.1.0.1/16"), create_tunnel("out", "10.2.0.1/16")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    queue_bytes = wire_bytes_per_s * options.queue_ms / 1000
    run_command(f"tc qdisc add dev out root tbf rate {wire_bytes_per_s:.0f}bps burst 3000 limit {queue_bytes:.0f}")

    enter_new_namespace()
    client_tunnel = create_tunnel("in", f"{CLIENT_ADDRESS[0]}/8")
    listener, ping_receiver = create_socket(socket.SOCK_STREAM), create_socket(socket.SOCK_DGRAM)
    listener.bind(CLIENT_ADDRESS)
    listener.listen()
    ping_receiver.bind(CLIENT_ADDRESS)

    latency_s = options.rtt_ms / 2000
    for first, second, delay_s in (server_tunnel, modem_tunnels[0], 0), (modem_tunnels[1], client_tunnel, latency_s):
        forward_packets(first, second, delay_s)
        forward_packets(second, first, delay_s)

    write_times_s: list[float] = []
    queue_delays_s: list[float] = []
    received_bytes = 0

    async def receive_responses(connection: socket.socket) -> None:
        nonlocal received_bytes
        stream_offset = 0
        while data := await loop.sock_recv(connection, 1 << 20):
            received_bytes += len(data)
            stream_offset += len(data)
            if stream_offset % options.response_bytes == 0:
                connection.send(b"\0")

    async def send_responses() -> None:
        while True:
            connection, start_time = idle_sockets.popleft(), time.monotonic()
            await loop.sock_sendall(connection, bytes(options.response_bytes))
            write_times_s.append(time.monotonic() - start_time)
            await loop.sock_recv(connection, 1)
            idle_sockets.append(connection)

    def receive_ping() -> None:
        queue_delays_s.append(time.monotonic() - float(ping_receiver.recv(64)) - latency_s)

    for connection in idle_sockets:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, options.congestion_control.encode())
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 64 << 10)
    await asyncio.gather(*(loop.sock_connect(connection, CLIENT_ADDRESS) for connection in idle_sockets))
    tasks = [asyncio.create_task(receive_responses((await loop.sock_accept(listener))[0])) for _ in idle_sockets]
    tasks += [asyncio.create_task(send_responses()) for _ in range(options.slot_count)]
    loop.add_reader(ping_receiver, receive_ping)
    end_time = time.monotonic() + options.duration_s
    while time.monotonic() < end_time:
        ping_sender.sendto(str(time.monotonic()).encode(), CLIENT_ADDRESS)
        await asyncio.sleep(PING_INTERVAL_S)

    deciles_s = statistics.quantiles(queue_delays_s, n=10)
    print(
        f"utilization {received_bytes / options.duration_s / (options.rate_mbit * 125_000):.2f};",
        f"queue delay p50 {1000 * deciles_s[4]:.0f} ms, p90 {1000 * deciles_s[8]:.0f} ms;",
        f"write time p50 {1000 * statistics.median(write_times_s):.0f} ms;",
        f"retransmitted {sum(map(get_retransmitted_bytes, server_sockets)) / received_bytes:.2f}",
    )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rate_mbit", type=float, help="the uplink's rate, without TCP and IP headers")
    for name in "connection_count", "slot_count", "response_bytes":
        parser.add_argument(name, type=int)
    parser.add_argument("--rtt-ms", type=float, default=70)
    parser.add_argument("--queue-ms", type=float, default=500)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--congestion-control", default="bbr")
    options = parser.parse_args()
    if not 0 < options.slot_count <= options.connection_count:
        parser.error(f"slot_count {options.slot_count} is not between 1 and connection_count")
    return options


if __name__ == "__main__":
    asyncio.run(measure_link(parse_options()))
