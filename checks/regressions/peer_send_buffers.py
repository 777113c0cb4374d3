"""Resident memory and the send buffers of peer sockets together must stay within `--memory-limit`.

None of 250 peers reads. Each requests 30 bodies of 16 KB, and sends 17,000 echoes, whose replies the node must queue.
In the control they read, and send no echo.
"""

import socket
import time

from client_support import read_peak_resident_bytes
from harness import Chain, Node, Verdict, run_check
from mock_peer import BODIES, ECHO, IS_CONTROL, MockPeer, encode_varints, start_task
from socket_buffers_uncapped import MEMORY_LIMIT_MIB, read_socket_bytes

PEER_COUNT = 250
REQUEST_COUNT = 30
ECHO_COUNT = 0 if IS_CONTROL else 17_000


def check_socket_memory() -> Verdict:
    chain = Chain(body_bytes=16_000).generate_history(100)
    node = Node(chain.genesis_path).start_process("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB").require_status()
    node.load_blocks(chain, chain.heights)
    peers = [MockPeer(f"127.66.{index}.1") for index in range(PEER_COUNT)]
    for peer in peers:
        start_task(peer.connect(node.listen_address)).result(20)

    async def send_requests() -> None:
        echo = encode_varints(ECHO, 2**60)
        for peer in peers:
            if not IS_CONTROL:
                peer.writer.transport.pause_reading()
                peer.writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            for height in range(REQUEST_COUNT):
                peer.send_request(encode_varints(BODIES, height, height + 1))
            peer.send_bytes((b"\0" + len(echo).to_bytes(4, "little") + echo) * ECHO_COUNT)

    start_task(send_requests()).result(20)
    socket_mib = 0
    for _ in range(150):
        time.sleep(0.2)
        socket_mib = max(socket_mib, read_socket_bytes(node.listen_address) >> 20)
    resident_mib = read_peak_resident_bytes(node) >> 20
    return Verdict(
        socket_mib + resident_mib <= MEMORY_LIMIT_MIB, f"{socket_mib=}, {resident_mib=}, {MEMORY_LIMIT_MIB=}"
    )


if __name__ == "__main__":
    run_check(check_socket_memory)
