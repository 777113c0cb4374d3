"""One peer that trickles true bodies does not keep a rebuild from the droplets of 125 honest slices.

The peer offers all history raw, and takes `RESPONSE_S` for each response. With CISTERN_CONTROL=1 it offers nothing.
"""

import asyncio
import signal
import time
from pathlib import Path

from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    run_long_check,
    start_network,
    use_tmpfs,
    wait_for_exit,
)
from mock_peer import BODIES, IS_CONTROL, Announcement, MockPeer, Parser, connect_peers, retain_task, start_task

HONEST_NODE_COUNT = 125  # Over 60% of the 200 slices that save an epoch.
BLOCK_COUNT = 2049
RESPONSE_S = 4
PART_COUNT = 16
REBUILD_TIMEOUT_S = 120


class BodyTrickler(MockPeer):
    def __init__(self, source_ip: str, chain: Chain) -> None:
        super().__init__(source_ip)
        self.chain, self.response_count, self.lock = chain, 0, asyncio.Lock()

    def handle_announcement(self) -> None:
        raw_heights = [] if IS_CONTROL else [(0, BLOCK_COUNT - 1)]
        self.send_control(Announcement(self.node_announcement.tip, raw_heights=raw_heights).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind != BODIES:
            return self.send_refusal(request_id)
        payload = b"".join(map(self.chain.get_body, range(parser.read_varint(), parser.read_varint())))
        retain_task(asyncio.create_task(self.send_slowly(request_id, payload)))

    async def send_slowly(self, request_id: int, payload: bytes) -> None:
        async with self.lock:
            self.send_data_start(request_id, len(payload))
            part_bytes = len(payload) // PART_COUNT
            for offset in range(0, len(payload), part_bytes):
                await asyncio.sleep(RESPONSE_S / PART_COUNT)
                self.send_data_part(payload[offset : offset + part_bytes])
            self.response_count += 1


@use_tmpfs()
def check_trickled_bodies_displace_droplets() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 15, epoch_bytes=32 << 20).generate_history(BLOCK_COUNT)
    nodes = [Node(chain.genesis_path) for _ in range(HONEST_NODE_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    seed_addresses = start_network(nodes)
    time.sleep(20)  # The addresses propagate, and the audits after the imports end.

    liar = BodyTrickler("127.66.0.1", chain)
    joiner, output_path = Node(chain.genesis_path, seed_addresses), Path("output.blocks")
    # The seeds answer only after the peer has connected, as if it were nearer.
    for node in nodes[:3]:
        node.process.send_signal(signal.SIGSTOP)
    connecting, start_time = start_task(connect_peers([liar], joiner.listen_address)), time.monotonic()
    joiner.start_process("--timeout-s", REBUILD_TIMEOUT_S, "--output", output_path, subcommand="rebuild")
    connecting.result(30)
    for node in nodes[:3]:
        node.process.send_signal(signal.SIGCONT)
    status = ""
    if wait_for_exit(joiner.process, REBUILD_TIMEOUT_S - 5) is None:
        status = joiner.format_status("connected_peer_count", "downloaded_bytes", "unavailable_height")
    exit_code = wait_for_exit(joiner.process, 15)
    comparison = chain.compare_file(output_path)
    return Verdict(
        exit_code == 0 and comparison.is_complete(BLOCK_COUNT),
        f"{exit_code=} after {time.monotonic() - start_time:.0f} s, {comparison} of {BLOCK_COUNT} blocks; "
        f"{liar.response_count=}; {status}",
    )


if __name__ == "__main__":
    run_long_check(check_trickled_bodies_displace_droplets, 300)
