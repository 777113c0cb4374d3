"""Resident memory and peer sockets must stay within `--memory-limit` while peers flood a node that rebuilds.

500 peers send valid control frames as in `peer_socket_buffers`, while the node outputs a default epoch from 123 slices.
In the control they send nothing.
"""

import subprocess
import time

from audit_memory import MEMORY_LIMIT_BYTES, start_holders
from client_support import read_peak_resident_bytes
from harness import Verdict, require_condition, run_long_check, use_tmpfs
from mock_peer import CANCEL, IS_CONTROL, MockPeer, encode_varints, start_task
from socket_buffers_uncapped import read_socket_bytes

PEER_COUNT = 500
FRAME_COUNT = 0 if IS_CONTROL else 100_000


@use_tmpfs()
def check_memory() -> Verdict:
    node = start_holders(epoch_block_count=1024, epoch_count=1)
    arguments = ("--memory-limit", MEMORY_LIMIT_BYTES, "--download-limit", "20MB", "--output", "-")
    node.start_process(*arguments, stdout=subprocess.DEVNULL).require_status()
    peers = [MockPeer(f"127.{66 + index // 250}.{index % 250}.1") for index in range(PEER_COUNT)]
    connections = [start_task(peer.connect(node.listen_address)) for peer in peers]
    peers = [peer for peer, connection in zip(peers, connections, strict=True) if not connection.exception(60)]
    require_condition(not node.has_status(ready=True), "the rebuild ended before the flood")

    async def send_frames() -> None:
        message = encode_varints(CANCEL, 1)
        for peer in peers:
            peer.send_bytes((b"\0" + len(message).to_bytes(4, "little") + message) * FRAME_COUNT)

    start_task(send_frames())
    socket_bytes, deadline = 0, time.monotonic() + 90
    while time.monotonic() < deadline and not node.has_status(ready=True):
        time.sleep(0.2)
        socket_bytes = max(socket_bytes, read_socket_bytes(node.api_host))
    resident_bytes = read_peak_resident_bytes(node)
    return Verdict(
        socket_bytes + resident_bytes <= MEMORY_LIMIT_BYTES,
        f"socket_mib={socket_bytes >> 20}, resident_mib={resident_bytes >> 20}, peer_count={len(peers)}, "
        + node.format_status("ready", "verified_bytes"),
    )


if __name__ == "__main__":
    run_long_check(check_memory)
