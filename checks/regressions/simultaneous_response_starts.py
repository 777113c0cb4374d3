"""Oversized header responses that start at the same time do not take a node over `--memory-limit`.

One host has 32 connections, the limit for a public subnet. Each announces a tip that differs from the held one, so the
node requests that header. All then declare a response of 4 MiB and send its first byte. With CISTERN_CONTROL=1 they
do so 20 ms apart. The bug needs transparent huge pages.
"""

import asyncio
import struct

from harness import Chain, Node, Verdict, require_condition, run_check
from mock_peer import (
    HEADERS,
    IS_CONTROL,
    MAX_HEADER_PAYLOAD_BYTES,
    Announcement,
    MockPeer,
    Parser,
    read_memory_bytes,
    start_task,
)

CONNECTION_COUNT = 32
ROUND_COUNT = 10
MEMORY_LIMIT_BYTES = 64 << 20
CONTROL_INTERVAL_S = 0.02


class LyingPeer(MockPeer):
    request_id: int | None = None

    def handle_announcement(self) -> None:
        if tip := self.node_announcement.tip:
            self.send_control(Announcement(tip=(tip[0], bytes(32), tip[2])).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind != HEADERS or self.request_id is not None:
            return self.send_refusal(request_id)
        self.request_id = request_id


async def start_responses(node_address: str) -> int:
    """Returns the number of responses that it has started."""
    liars = [await LyingPeer("127.66.0.1").connect(node_address) for _ in range(CONNECTION_COUNT)]
    await asyncio.sleep(0.5)
    responders = [liar for liar in liars if liar.request_id is not None]
    # The records are sealed first, so that they arrive within a short time.
    frames = (struct.pack("<BIQQBIB", 1, 16, liar.request_id, MAX_HEADER_PAYLOAD_BYTES, 2, 1, 0) for liar in responders)
    records = [liar.send_key.seal_record(frame) for liar, frame in zip(responders, frames, strict=True)]
    for liar, record in zip(responders, records, strict=True):
        liar.writer.write(record)
        if IS_CONTROL:
            await asyncio.sleep(CONTROL_INTERVAL_S)
    await asyncio.sleep(0.5)
    for liar in liars:
        liar.close()
    return len(responders)


def check_simultaneous_response_starts() -> Verdict:
    chain = Chain().generate_history(20)
    node = Node(chain.genesis_path).start_process("--memory-limit", MEMORY_LIMIT_BYTES).require_status()
    initial_bytes = read_memory_bytes(node.load_blocks(chain, chain.heights))
    counts = [start_task(start_responses(node.listen_address)).result(30) for _ in range(ROUND_COUNT)]
    require_condition(max(counts) == CONNECTION_COUNT, f"expected {CONNECTION_COUNT} header requests, got {counts}")
    peak_bytes = read_memory_bytes(node)
    return Verdict(
        peak_bytes <= MEMORY_LIMIT_BYTES,
        f"resident memory: initial {initial_bytes >> 20} MiB, peak {peak_bytes >> 20} MiB, "
        f"limit {MEMORY_LIMIT_BYTES >> 20} MiB, after {sum(counts)} responses of one byte",
    )


if __name__ == "__main__":
    run_check(check_simultaneous_response_starts)
