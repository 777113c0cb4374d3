"""Bytes that peers have not acknowledged must stay within `--memory-limit`.

Each of 250 peers downloads bodies, which opens its congestion window. It requests more once a packet filter drops its
pure acknowledgements. The control has no filter. The sockets use CUBIC, the default of Linux.
"""

import asyncio
import socket
import time

from client_support import read_peak_resident_bytes
from harness import Chain, Node, Verdict, run_check, run_tool
from mock_peer import BODIES, IS_CONTROL, MockPeer, encode_varints, start_task
from socket_buffers_uncapped import MEMORY_LIMIT_MIB, read_socket_bytes
from stream_support import run_nft

PEER_COUNT = 250
BODY_COUNT = 3


async def download_bodies(peer: MockPeer, timeout_s: float) -> None:
    requests = [peer.send_request(encode_varints(BODIES, height, height + 1)) for height in range(BODY_COUNT)]
    await asyncio.wait(requests, timeout=timeout_s)


def check_socket_memory() -> Verdict:
    run_tool("ip", "route", "replace", "local", "127.0.0.0/8", "dev", "lo", "table", "local", "congctl", "cubic")
    run_nft(
        """table ip faults {
            set silent { type ipv4_addr; }
            chain input {
                type filter hook input priority 0;
                ip saddr @silent tcp flags & psh == 0 drop
            }
        }"""
    )
    chain = Chain(body_bytes=2_000_000).generate_history(20)
    node = Node(chain.genesis_path).start_process("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB").require_status()
    node.load_blocks(chain, chain.heights)
    socket_mib, deadline = 0, time.monotonic() + 60
    for peer in (MockPeer(f"127.66.{index}.1") for index in range(PEER_COUNT) if time.monotonic() < deadline):
        start_task(peer.connect(node.listen_address)).result(20)
        peer.writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        start_task(download_bodies(peer, 5)).result()
        if not IS_CONTROL:
            run_nft(f"add element ip faults silent {{ {peer.source_ip} }}")
        start_task(download_bodies(peer, 0.1)).result()
        socket_mib = max(socket_mib, read_socket_bytes(node.listen_address) >> 20)
    resident_mib = read_peak_resident_bytes(node) >> 20
    return Verdict(
        socket_mib + resident_mib <= MEMORY_LIMIT_MIB, f"{socket_mib=}, {resident_mib=}, {MEMORY_LIMIT_MIB=}"
    )


if __name__ == "__main__":
    run_check(check_socket_memory)
