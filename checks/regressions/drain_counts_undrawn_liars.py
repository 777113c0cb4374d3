"""P21, P120 and invariant 9: liars in a third of the subnets cannot end a default drain by dialing the leaving node.

Of 600 dialable mock peers, 400 are honest, list the addresses of all 600, and have not received the bodies yet. The
other 200 lie: they dial the leaving node, pass its challenge, and keep nothing. With CISTERN_CONTROL=1 they do not dial
it, and pass the challenge if they are drawn.
"""

import asyncio
import contextlib
import functools
import random
import resource
import time
from collections.abc import Callable, Sequence

from durability_support import IS_CONTROL
from harness import Chain, Ed25519PrivateKey, Node, Verdict, require_condition, run_check, use_tmpfs, wait_until
from liar_support import DialedPeer, sign_record
from mock_peer import BODIES, CERTIFICATES, Announcement, Parser, encode_bytes, encode_varints, get_tip, start_task
from retention_support import run_drain

LIAR_COUNT, HONEST_COUNT = 200, 400
BLOCK_COUNT = 20
TEMPORARY_PEERS_CAPABILITY = 4
DRAIN_TIMEOUT_S = 30


class Peer(DialedPeer):
    def __init__(self, address: str, key: Ed25519PrivateKey, chain: Chain, is_liar: bool, records: list[bytes]) -> None:
        super().__init__(address, key)
        self.chain, self.is_liar, self.records, self.has_announced = chain, is_liar, records, False

    def encode_hello_suffix(self) -> bytes:
        return super().encode_hello_suffix()[:-1] + encode_varints(TEMPORARY_PEERS_CAPABILITY)

    def handle_announcement(self) -> None:
        if not self.has_announced:
            self.has_announced = True
            raw_heights = [(0, BLOCK_COUNT)] if self.is_liar else []
            tip = get_tip(self.chain, BLOCK_COUNT - 1)
            self.send_control(Announcement(tip, raw_heights=raw_heights, is_subscribed=False).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if self.is_liar and kind == BODIES:
            heights = range(parser.read_varint(), parser.read_varint())
            self.send_data(request_id, b"".join(map(self.chain.get_body, heights)))
        elif self.is_liar and kind == CERTIFICATES:
            pairs = [
                encode_varints(height) + encode_bytes(block.certificate)
                for height, block in enumerate(self.chain.blocks)
            ]
            self.send_data(request_id, b"".join(pairs))
        else:
            self.send_refusal(request_id)

    def select_records(self, max_count: int) -> Sequence[bytes]:
        return random.sample(self.records, min(max_count, len(self.records)))


async def serve_client(
    create_peer: Callable[[], Peer], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    await create_peer().serve_connection(reader, writer)


async def start_peers(chain: Chain, addresses: Sequence[str]) -> list[Callable[[], Peer]]:
    """Listens at each of `addresses`, of which the first `LIAR_COUNT` lie, and returns the constructors of those."""
    records: list[bytes] = []
    constructors = []
    for index, address in enumerate(addresses):
        key = Ed25519PrivateKey.generate()
        records.append(sign_record(key, address, 0))
        constructors.append(functools.partial(Peer, address, key, chain, index < LIAR_COUNT, records))
        await asyncio.start_server(functools.partial(serve_client, constructors[-1]), *address.split(":"))
    return constructors[:LIAR_COUNT]


async def maintain_connection(create_peer: Callable[[], Peer], node: Node) -> None:
    while True:
        await asyncio.sleep(random.uniform(0.1, 1))
        with contextlib.suppress(OSError, TimeoutError, asyncio.IncompleteReadError):
            peer = await create_peer().connect(node.listen_address)
            while peer.is_open:
                await asyncio.sleep(0.5)


@use_tmpfs()
def check_drain_beside_inbound_liars() -> Verdict:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    chain = Chain(block_interval_ms=600_000, body_bytes=1000).generate_history(BLOCK_COUNT)
    addresses = [f"127.{1 + index % 200}.{index // 200}.1:7410" for index in range(LIAR_COUNT + HONEST_COUNT)]
    liars = start_task(start_peers(chain, addresses)).result(60)
    holder = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights)
    holder.stop_process()
    holder.seed_addresses = addresses[-3:]
    holder.start_process().require_status()
    has_addresses = wait_until(lambda: holder.get_status().get("known_address_count", 0) >= 200, 40)
    require_condition(has_addresses, holder.format_status("known_address_count"))
    for create_peer in [] if IS_CONTROL else liars:
        start_task(maintain_connection(create_peer, holder))
    time.sleep(3)
    start_time = time.monotonic()
    result = run_drain(holder, [], DRAIN_TIMEOUT_S)
    status = holder.format_status("outbound_peer_count", "connected_peer_count", "known_address_count")
    require_condition(result.exit_code in (0, 3), f"drain: {result}")
    return Verdict(
        result.exit_code == 3,
        f"no honest peer has a body; drain after {time.monotonic() - start_time:.0f} s: {result}; {status}",
    )


if __name__ == "__main__":
    run_check(check_drain_beside_inbound_liars)
