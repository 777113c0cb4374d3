"""Repeated audits raise the coverage alarm at 170 live slices on a fast link, whenever 80 liars announce their claims.

The liars refuse every sample as busy. In the third audit, 24 of them announce their slice one after another, at
intervals of `STAGGER_INTERVAL_S`, and drip the response. With CISTERN_CONTROL=1 the third audit is like the others.
"""

import asyncio
import contextlib
import time
from dataclasses import dataclass
from pathlib import Path

from durability_support import IS_CONTROL, log_progress
from harness import (
    Chain,
    Ed25519PrivateKey,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    require_condition,
    run_long_check,
    run_tool,
    start_network,
    use_tmpfs,
    wait_until,
)
from liar_support import DialedPeer
from mock_peer import BUSY, DROPLET, Announcement, Parser, load_droplets, retain_task, start_task

HONEST_HOLDER_COUNT = 170
LIAR_COUNT = 80
STAGGERED_LIAR_COUNT = 24
STAGGER_INTERVAL_S = 39  # The end of an audit waits 60 s for a response that has begun.
DRIP_INTERVAL_S = 0.1
MAX_BUSY_BACKOFF_S = 27
MIN_AUDIT_COUNT = 4
MIN_OBSERVATION_S = 240
AUDIT_TIMEOUT_S = 930


@dataclass
class Liar:
    address: str
    slice_id: int
    signing_key: Ed25519PrivateKey
    droplet_bytes: int
    is_claiming: bool = True
    is_dripping: bool = False


class LiarConnection(DialedPeer):
    def __init__(self, liar: Liar) -> None:
        super().__init__(liar.address, liar.signing_key)
        self.liar, self.slice_id, self.has_started_response = liar, liar.slice_id, False

    def handle_announcement(self) -> None:
        epochs = [(0, 1)] if self.liar.is_claiming else []
        self.send_control(Announcement(self.node_announcement.tip, self.slice_id, epochs).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind != DROPLET:
            self.send_refusal(request_id)
        elif not self.liar.is_dripping or self.has_started_response:
            self.send_refusal(request_id, BUSY)
        else:
            self.has_started_response = True
            retain_task(asyncio.create_task(self.send_slowly(request_id)))

    async def send_slowly(self, request_id: int) -> None:
        """Never sends the last byte, so the response proves no lie."""
        self.send_data_start(request_id, self.liar.droplet_bytes)
        for _ in range(self.liar.droplet_bytes - 1):
            self.send_data_part(b"\0")
            await asyncio.sleep(DRIP_INTERVAL_S)


async def run_liar(liar: Liar, observer: Node) -> None:
    """Stays connected to `observer`, accepts its dials, and announces `liar.is_claiming` every second."""
    connections: list[LiarConnection] = []

    async def handle_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if writer.get_extra_info("peername")[0] != observer.api_host:
            return writer.close()
        connections.append(LiarConnection(liar))
        await connections[-1].serve_connection(reader, writer)

    ip, port = liar.address.split(":")
    async with await asyncio.start_server(handle_client, ip, int(port)):
        while True:
            if not any(connection.is_open for connection in connections):
                with contextlib.suppress(OSError, asyncio.IncompleteReadError):
                    connections.append(await LiarConnection(liar).connect(observer.listen_address))
            for connection in connections:
                if connection.is_open and connection.node_announcement.tip:
                    connection.handle_announcement()
            await asyncio.sleep(1)


def run_audit(observer: Node, staggered_liars: list[Liar]) -> float:
    """Runs one audit, and returns its duration in seconds."""
    if staggered_liars:
        for liar in staggered_liars:
            liar.is_claiming = False
        time.sleep(MAX_BUSY_BACKOFF_S)
    wait_until(lambda: observer.has_status(is_auditing=False), 60)
    observer.send_request("POST", "/v1/audits")
    start_time = time.monotonic()

    def has_audit_ended() -> bool:
        for liar in staggered_liars[: 1 + int((time.monotonic() - start_time) / STAGGER_INTERVAL_S)]:
            liar.is_claiming = liar.is_dripping = True
        return observer.has_status(is_auditing=False)

    require_condition(wait_until(has_audit_ended, AUDIT_TIMEOUT_S), f"an audit exceeded {AUDIT_TIMEOUT_S} s")
    for liar in staggered_liars:
        liar.is_claiming, liar.is_dripping = True, False
    duration_s = time.monotonic() - start_time
    log_progress(f"audit of {duration_s:.0f} s:", observer.format_status("live_slice_count", "coverage_alarm"))
    return duration_s


@use_tmpfs()
def check_staggered_liars_hide_alarm() -> Verdict:
    chain = Chain(block_interval_ms=600_000, epoch_bytes=16 << 20).generate_history(257)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    droplet_bytes = len(load_droplets(chain, archive_path, 0)[0, 0])
    nodes = [Node(chain.genesis_path) for _ in range(HONEST_HOLDER_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes, archive_path)
    seed_addresses = start_network(nodes)
    observer = Node(chain.genesis_path, seed_addresses).import_archive(archive_path, 1000).start_process()
    observer.require_status()
    liars = [
        Liar(f"127.66.{index}.1:7410", 500 + index, Ed25519PrivateKey.generate(), droplet_bytes)
        for index in range(LIAR_COUNT)
    ]
    # Dials of the other nodes would overload the liars' event loop.
    rule = f"ip daddr 127.66.0.0/16 ip saddr != {observer.api_host} tcp dport 7410 reject with tcp reset"
    run_tool("nft", f"table ip liars {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
    futures = [start_task(run_liar(liar, observer)) for liar in liars]
    address_count = HONEST_HOLDER_COUNT + LIAR_COUNT
    wait_until(lambda: observer.get_status().get("known_address_count", 0) >= address_count, 30)
    time.sleep(10)

    start_time, durations_s = time.monotonic(), list[int]()
    while time.monotonic() - start_time < MIN_OBSERVATION_S or len(durations_s) < MIN_AUDIT_COUNT:
        is_staggered = len(durations_s) == 2 and not IS_CONTROL
        durations_s.append(round(run_audit(observer, liars[:STAGGERED_LIAR_COUNT] if is_staggered else [])))
        if observer.get_status().get("coverage_alarm"):
            break
    require_condition(not any(future.done() for future in futures), "a liar's task has ended")
    status_text = observer.format_status("live_slice_count", "coverage_margin", "coverage_alarm", "repair_epoch_count")
    return Verdict(bool(observer.get_status().get("coverage_alarm")), f"audit {durations_s=}, {status_text}")


if __name__ == "__main__":
    run_long_check(check_staggered_liars_hide_alarm, 1180)
