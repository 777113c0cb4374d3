"""Lying peers can only waste bandwidth and time, and a node stays within `--memory-limit` (P107, P120).

Each of `PEER_COUNT` peers without a key sends a `PageClaim` of 8,192 pages for each of three keys and three topics, and
then repeats its `KeyClaims`, at most once per second. The fed node must stay ready and within its limit. The control
sends the same `KeyClaims`, and no `PageClaim`.
"""

import re
import time
from collections.abc import Sequence
from pathlib import Path

from harness import Chain, Node, Verdict, run_check, use_tmpfs
from mock_peer import Announcement, connect_peers, encode_ranges, encode_varints, start_block_producer, start_task
from volunteer_support import IS_CONTROL, KEY_CLAIMS, KeyPeer, generate_key, write_genesis

PAGE_CLAIM = 13
FIRST_PAGE, PAGE_COUNT = 400, 8192
PEER_COUNT = 260
MEMORY_LIMIT_MIB = 64
OBSERVATION_TIME_S = 30


class PageClaimant(KeyPeer):
    def handle_announcement(self) -> None:
        self.send_control(Announcement(self.node_announcement.tip).encode())


async def send_messages(peers: Sequence[PageClaimant], messages: Sequence[bytes]) -> None:
    for peer in peers:
        for message in messages:
            peer.send_control(message)


@use_tmpfs()
def check_page_claims() -> Verdict:
    chain = Chain(block_interval_ms=500).generate_history(10)
    keys = [generate_key(f"{index}.key") for index in range(3)]
    node = Node(write_genesis(chain, "keys.toml", keys)).start_process("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB")
    start_block_producer(chain, node.require_status().load_blocks(chain, chain.heights))
    node.require_status(ready=True)
    peers = [PageClaimant(f"127.{10 + index // 8}.{index % 8}.1") for index in range(PEER_COUNT)]
    for peer in peers:
        start_task(connect_peers([peer], node.listen_address)).result(30)

    prefixes = [bytes.fromhex(key) + encode_varints(topic) for key in keys for topic in range(3)]
    ranges = encode_ranges([(100_000 + 2 * index, 100_001 + 2 * index) for index in range(32)])
    claims = b"".join(prefix + encode_varints(0) + ranges for prefix in prefixes)
    key_claims = encode_varints(KEY_CLAIMS, len(prefixes)) + claims + bytes(4)
    pages = encode_varints(FIRST_PAGE, 0, PAGE_COUNT, 1) + bytes(PAGE_COUNT - 1)
    if not IS_CONTROL:
        start_task(send_messages(peers, [encode_varints(PAGE_CLAIM) + prefix + pages for prefix in prefixes])).result(
            30
        )
    end_time, results = time.monotonic() + OBSERVATION_TIME_S, []
    while time.monotonic() < end_time:
        for peer in peers:
            start_task(send_messages([peer], [key_claims])).result(30)
            time.sleep(1 / PEER_COUNT)
        start_time = time.monotonic()
        status_code = node.send_request("GET", "/v1/ready", timeout_s=20).status_code
        results.append((status_code, round(time.monotonic() - start_time, 2)))
    peak_mib = int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[0]) / 1024
    unready_count, max_latency_s = sum(result[0] != 200 for result in results), max(result[1] for result in results)
    return Verdict(
        peak_mib <= MEMORY_LIMIT_MIB and not unready_count,
        f"{peak_mib=:.0f}, {unready_count=} of {len(results)}, {max_latency_s=}, {node.format_status('held_height')}",
    )


if __name__ == "__main__":
    run_check(check_page_claims)
