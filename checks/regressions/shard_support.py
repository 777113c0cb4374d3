"""A lying seed that offers its own coding of valid certificates to a node that is starting."""

import asyncio
import functools
import operator
from collections.abc import Sequence

from harness import Chain, Ed25519PrivateKey, Node, blake3, wait_until
from liar_support import HEIGHT_WEIGHT, DialedPeer, start_listener
from mock_peer import (
    BODIES,
    CERTIFICATE_INDEX,
    CERTIFICATE_SHARDS,
    DATA_SHARD_COUNT,
    HEADERS,
    IS_CONTROL,
    Announcement,
    MockPeer,
    Parser,
    close_peers,
    connect_peers,
    encode_bytes,
    encode_data_shards,
    encode_header_batch,
    encode_varints,
    get_tip,
    retain_task,
    start_delay_proxy,
    start_task,
)

HONEST_ROUND_TRIP_S = 0.2
LIAR_ADDRESS = "127.66.0.1:7410"
CLAIMED_WEIGHT = 255 * HEIGHT_WEIGHT
MASK_BYTES = 32
SHARD_COUNT = 1024
# GF(2^16) as in the crate `reed-solomon-simd`.
FIELD_POLYNOMIAL = 0x1002D
GROUP_ORDER = 65_535
CANTOR_BASIS = (
    0x0001, 0xACCA, 0x3C0E, 0x163E, 0xC582, 0xED2E, 0x914C, 0x4012,
    0x6C98, 0x10D8, 0x6A72, 0xB900, 0xFDB8, 0xFB34, 0xFF38, 0x991E,
)  # fmt: skip


def compute_logarithms() -> dict[int, int]:
    """Returns the logarithm of each nonzero field element, which is given in `CANTOR_BASIS`."""
    logarithms, power, elements = {}, 1, [0]
    for exponent in range(GROUP_ORDER):
        logarithms[power] = exponent
        power = power << 1 ^ (FIELD_POLYNOMIAL if power >> 15 else 0)
    for vector in CANTOR_BASIS:
        elements += [element ^ vector for element in elements]
    return {index: logarithms[element] for index, element in enumerate(elements) if element}


def encode_entries(chain: Chain, heights: Sequence[int]) -> bytes:
    """Returns the padded bundle of the certificates of `heights`."""
    entries = [encode_varints(height) + encode_bytes(chain.blocks[height].certificate) for height in heights]
    data = encode_varints(len(entries)) + b"".join(entries)
    return data + bytes(-len(data) % (2 * DATA_SHARD_COUNT))


def encode_shards(data: bytes, heights: Sequence[int], upper_path: Sequence[bytes]) -> list[bytes]:
    """Like `encode_data_shards`, for several `heights` of one interval."""
    height_mask = sum(1 << height % 256 for height in heights).to_bytes(MASK_BYTES, "little")
    return [height_mask + shard[MASK_BYTES:] for shard in encode_data_shards(data, 0, upper_path)]


def encode_small_bundle(chain: Chain, heights: Sequence[int]) -> list[bytes]:
    """Returns the data shards of up to 4 KiB of certificates. The recovery shards are Lagrange interpolations."""
    data, logarithms = encode_entries(chain, heights), compute_logarithms()
    powers = {exponent: element for element, exponent in logarithms.items()}
    points, width = range(DATA_SHARD_COUNT), len(data) // DATA_SHARD_COUNT // 2
    # A shard has the low bytes of its elements, and then the high bytes.
    columns = [
        [data[2 * point * width + offset] | data[(2 * point + 1) * width + offset] << 8 for point in points]
        for offset in range(width)
    ]
    denominator, nodes = sum(logarithms[point] for point in points[1:]), []
    for index in range(DATA_SHARD_COUNT, SHARD_COUNT):
        factor = sum(logarithms[index ^ point] for point in points) - denominator
        values = []
        for column in columns:
            terms = [
                powers[(logarithms[value] + factor - logarithms[index ^ point]) % GROUP_ORDER]
                for point, value in enumerate(column)
                if value
            ]
            values.append(functools.reduce(operator.xor, terms, 0))
        nodes.append(blake3(bytes(value >> shift & 255 for shift in (0, 8) for value in values)).digest())
    upper_path = []
    while nodes:
        if len(nodes) % 2:
            upper_path.append(nodes.pop(0))
        nodes = [blake3(nodes[index] + nodes[index + 1]).digest() for index in range(0, len(nodes), 2)]
    return encode_shards(data, heights, upper_path)


class ShardHolder(MockPeer):
    """An undialable connection that answers a survey with `response`."""

    def __init__(self, source_ip: str, response: bytes) -> None:
        super().__init__(source_ip)
        self.response = response

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind == CERTIFICATE_SHARDS:
            self.send_data(request_id, self.response)
        else:
            self.send_refusal(request_id)


class LyingSeed:
    """Listens at `LIAR_ADDRESS`, and claims to have pruned `bundles`. With CISTERN_CONTROL=1 it sends no shard."""

    def __init__(self, chain: Chain, bundles: Sequence[Sequence[bytes]], honest_seeds: Sequence[Node]) -> None:
        self.chain = chain
        shard_lists = [() if IS_CONTROL else shards for shards in zip(*bundles, strict=True)]
        self.responses = [
            bytes(MASK_BYTES) + encode_varints(0, len(shards)) + b"".join(shards) for shards in shard_lists
        ]
        self.target_ip: str | None = None
        self.connections: list[MockPeer] = []
        self.proxy_addresses = [f"{node.api_host}:7400" for node in honest_seeds]
        for address, node in zip(self.proxy_addresses, honest_seeds, strict=True):
            start_task(start_delay_proxy(address, node.listen_address, HONEST_ROUND_TRIP_S / 2)).result()
        start_task(start_listener(LIAR_ADDRESS, functools.partial(LyingSeedConnection, self))).result()

    def start_joiner(self) -> Node:
        """Starts a node whose seeds are this one and the more distant honest ones. The lies end within 1.5 s."""
        joiner = Node(self.chain.genesis_path, [*self.proxy_addresses, LIAR_ADDRESS])
        self.target_ip = joiner.api_host
        joiner.start_process()
        wait_until(lambda: joiner.get_status().get("coded_certificate_count"), 1.5)
        self.target_ip = None
        start_task(close_peers([connection for connection in self.connections if connection.is_open])).result()
        self.connections.clear()
        return joiner


class LyingSeedConnection(DialedPeer):
    """Supplies the true headers to the target of `seed`, and connects 64 `ShardHolder`s from two subnets to it."""

    def __init__(self, seed: LyingSeed, address: str, signing_key: Ed25519PrivateKey) -> None:
        super().__init__(address, signing_key)
        self.seed = seed
        self.connect_task: asyncio.Task[None] | None = None

    def handle_announcement(self) -> None:
        if self.node_ip != self.seed.target_ip:
            self.close()
        elif self.connect_task is None:
            chain, responses = self.seed.chain, self.seed.responses
            tip, raw_heights = get_tip(chain, chain.heights[-1]), [(0, 1)]
            self.send_control(Announcement(tip, raw_heights=raw_heights, certificate_weight=CLAIMED_WEIGHT).encode())
            holders = [ShardHolder(f"127.66.{index % 2}.1", response) for index, response in enumerate(responses)]
            self.seed.connections += [self, *holders]
            self.connect_task = asyncio.create_task(connect_peers(holders, f"{self.node_ip}:7410"))
            retain_task(self.connect_task)

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind == HEADERS:
            heights = range(parser.read_varint(), parser.read_varint())
            self.send_data(request_id, encode_header_batch(self.seed.chain, heights))
        elif kind == BODIES:
            self.send_data(request_id, self.seed.chain.get_body(0))
        elif kind == CERTIFICATE_INDEX and self.connect_task:
            claim = encode_varints(CLAIMED_WEIGHT, False, True)
            self.connect_task.add_done_callback(lambda _: self.send_data(request_id, claim))
        elif kind == CERTIFICATE_SHARDS:
            self.send_data(request_id, self.seed.responses[0])
        else:
            self.send_refusal(request_id)
