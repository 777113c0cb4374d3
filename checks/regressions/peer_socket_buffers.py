"""Resident memory and the buffers of peer sockets together must stay within `--memory-limit`.

Each of 200 peers sends 2 MB of valid control frames that need no answer. In the control they send nothing.
"""

import time

from client_support import read_peak_resident_bytes
from harness import Chain, Node, Verdict, run_check
from mock_peer import CANCEL, IS_CONTROL, MockPeer, encode_varints, start_task
from socket_buffers_uncapped import MEMORY_LIMIT_MIB, read_socket_bytes

PEER_COUNT = 200
FRAME_COUNT = 0 if IS_CONTROL else 300_000


def check_socket_memory() -> Verdict:
    node = Node(Chain().genesis_path).start_process("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB").require_status()
    peers = [MockPeer(f"127.66.{index}.1") for index in range(PEER_COUNT)]
    for peer in peers:
        start_task(peer.connect(node.listen_address)).result(20)

    async def send_frames() -> None:
        message = encode_varints(CANCEL, 1)
        for peer in peers:
            peer.send_bytes((b"\0" + len(message).to_bytes(4, "little") + message) * FRAME_COUNT)

    start_task(send_frames())
    socket_mib = 0
    for _ in range(30):
        time.sleep(0.2)
        socket_mib = max(socket_mib, read_socket_bytes(node.listen_address) >> 20)
    resident_mib = read_peak_resident_bytes(node) >> 20
    return Verdict(
        socket_mib + resident_mib <= MEMORY_LIMIT_MIB, f"{socket_mib=}, {resident_mib=}, {MEMORY_LIMIT_MIB=}"
    )


if __name__ == "__main__":
    run_check(check_socket_memory)
