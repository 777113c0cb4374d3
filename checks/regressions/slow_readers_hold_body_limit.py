"""Clients in a third of the subnets that read new bodies slowly do not keep new blocks from the other followers.

The ledger has a flat body hash, and the fed node's uplink is unlimited. Each slow client requests new bodies, and
all of them together read `READ_BYTES_PER_S`. With CISTERN_CONTROL=1 they read without a limit.
"""

import asyncio
import socket
import time

from harness import Node, Verdict, require_condition, run_long_check, run_tool, use_tmpfs
from mock_peer import BODIES, IS_CONTROL, Announcement, MockPeer, encode_varints, start_task
from network_support import FlatHashChain, Producer

SLOW_CLIENT_COUNT = 12
FOLLOWER_COUNT = 2 * SLOW_CLIENT_COUNT
BLOCK_INTERVAL_MS = 1000
BODY_BYTES = 2_000_000
READ_BYTES_PER_S = 700_000
OBSERVATION_S = 40


class SlowClient(MockPeer):
    """Reads a body only while it holds `read_lock`, so that the total rate of all instances is constant."""

    def __init__(self, source_ip: str, read_lock: asyncio.Lock) -> None:
        super().__init__(source_ip)
        self.read_lock, self.has_lock, self.is_requesting = read_lock, False, False

    def handle_announcement(self) -> None:
        self.send_control(Announcement().encode())

    async def _read_record(self) -> tuple[bytes, bytes]:
        header, ciphertext = await super()._read_record()
        if self.is_requesting and len(ciphertext) > 4096 and not IS_CONTROL:
            if not self.has_lock:
                self.has_lock = await self.read_lock.acquire()
            await asyncio.sleep(len(ciphertext) / READ_BYTES_PER_S)
        return header, ciphertext

    async def request_bodies(self) -> None:
        self.writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
        self.reader._limit, self.writer.transport.max_size = 8192, 8192
        last_height = -1
        while self.is_open:
            tip = self.node_announcement.tip
            if not tip or tip[0] - 3 <= last_height:
                await asyncio.sleep(0.005)
                continue
            last_height, self.is_requesting = tip[0] - 3, True
            response = self.send_request(encode_varints(BODIES, last_height, last_height + 1))
            while self.is_open and not response.done():
                await asyncio.sleep(0.01)
            self.is_requesting = False
            if self.has_lock:
                self.has_lock = False
                self.read_lock.release()


def check_slow_readers() -> Verdict:
    with use_tmpfs():
        run_tool("ip", "link", "set", "lo", "mtu", "1500")
        chain = FlatHashChain(block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=BODY_BYTES, epoch_bytes=7_500_000_000)
        source = Node(chain.genesis_path).start_process("--memory-limit", "1GiB").require_status()
        read_lock = asyncio.Lock()
        clients = [SlowClient(f"127.66.{index}.1", read_lock) for index in range(SLOW_CLIENT_COUNT)]
        for client in clients:
            start_task(client.connect(source.listen_address)).result(20)
        followers = [Node(chain.genesis_path, [source.listen_address]).start_process() for _ in range(FOLLOWER_COUNT)]
        source.load_blocks(chain, chain.generate_history(5).heights)
        Producer(chain, source).start_thread()
        for follower in followers:
            follower.require_status(ready=True)
        for client in clients:
            start_task(client.request_bodies())
        lags, min_ready_count, deadline = [], FOLLOWER_COUNT, time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            time.sleep(3)
            source_status = source.get_status()
            require_condition(source_status.get("ready"), "the fed node is not ready")
            statuses = [follower.require_status().get_status() for follower in followers]
            lags.append(source_status["header_height"] - max(status["delivered_height"] for status in statuses))
            min_ready_count = min(min_ready_count, sum(status["ready"] for status in statuses))
        return Verdict(
            min_ready_count == FOLLOWER_COUNT,
            f"{min_ready_count=} of {FOLLOWER_COUNT}; lag of the best follower every 3 s: {lags}; "
            f"{sum(client.is_open for client in clients)} slow clients are connected",
        )


if __name__ == "__main__":
    run_long_check(check_slow_readers)
