"""A mock peer that speaks the protocol of docs/protocol.md, and a TCP proxy that adds latency.

Python's `ssl` module has no raw public keys (RFC 7250), so this module implements the TLS 1.3 client handshake.
All mock peers and proxies run on one event loop in a background thread.
"""

import asyncio
import hashlib
import hmac
import os
import socket
import struct
import threading
import time
from collections.abc import Coroutine, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from harness import Chain, Node, get_unix_time_ms, require_condition

IS_CONTROL = os.environ.get("CISTERN_CONTROL") == "1"
PUBLIC_KEY_PREFIX = bytes.fromhex("302a300506032b6570032100")
MAX_RECORD_BYTES = 16_384
MAX_HEADER_PAYLOAD_BYTES = 4 << 20

PEERING, ANNOUNCE, REQUEST, CANCEL, REFUSE, SIGNATURE, ECHO, ECHO_REPLY, SYMBOLS, PIECES = range(10)
HELLO, GOODBYE, QUERY, RECORDS, OWN_RECORD, PING, PONG, DIAL_BACK, DIAL_BACK_RESULT = range(9)
HEADERS, BODIES, DROPLET, DROPLET_RANGE, MANIFEST, DROPLET_HASHES, REPAIR_LIST = range(7)
CERTIFICATE_INDEX, CERTIFICATES, CERTIFICATE_SHARDS, BODY_PIECE = range(7, 11)
BUSY, UNAVAILABLE, CANCELLED = range(3)

_loop = asyncio.new_event_loop()
threading.Thread(target=_loop.run_forever, daemon=True).start()
# The event loop holds only weak references to tasks.
_retained_tasks: set[asyncio.Task[Any]] = set()


def retain_task(task: asyncio.Task[Any]) -> None:
    _retained_tasks.add(task)
    task.add_done_callback(_retained_tasks.discard)


def start_task(coroutine: Coroutine[Any, Any, Any]) -> Future[Any]:
    async def run_retained() -> object:
        retain_task(task := asyncio.create_task(coroutine))
        return await task

    return asyncio.run_coroutine_threadsafe(run_retained(), _loop)


def encode_varints(*values: int) -> bytes:
    output = bytearray()
    for value in values:
        while value >= 0x80:
            output.append(value & 0x7F | 0x80)
            value >>= 7
        output.append(value)
    return bytes(output)


def encode_bytes(data: bytes) -> bytes:
    return encode_varints(len(data)) + data


def encode_ranges(ranges: Sequence[tuple[int, int]]) -> bytes:
    return encode_varints(len(ranges), *(bound for bounds in ranges for bound in bounds))


class Parser:
    """Reads postcard values."""

    def __init__(self, data: bytes) -> None:
        self.data, self.offset = data, 0

    def read_bytes(self, byte_count: int) -> bytes:
        self.offset += byte_count
        return self.data[self.offset - byte_count : self.offset]

    def read_varint(self) -> int:
        value = shift = 0
        while True:
            byte = self.read_bytes(1)[0]
            value |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                return value

    def read_ranges(self) -> list[tuple[int, int]]:
        return [(self.read_varint(), self.read_varint()) for _ in range(self.read_varint())]


@dataclass
class Announcement:
    """`tip` is a height, a block id and a timestamp. `clock_unix_ms` defaults to the time of encoding."""

    tip: tuple[int, bytes, int] | None = None
    slice_id: int = 0
    slice_epochs: Sequence[tuple[int, int]] = ()
    raw_heights: Sequence[tuple[int, int]] = ()
    is_subscribed: bool = True
    manifest_epochs: Sequence[tuple[int, int]] = ()
    repair_epochs: Sequence[tuple[int, int]] = ()
    certificate_weight: int = 0
    load: int = 0
    clock_unix_ms: int | None = None

    def encode(self) -> bytes:
        clock_unix_ms = get_unix_time_ms() if self.clock_unix_ms is None else self.clock_unix_ms
        tip = b"\0"
        if self.tip:
            tip = encode_varints(1, self.tip[0]) + self.tip[1] + encode_varints(self.tip[2])
        return b"".join([
            encode_varints(ANNOUNCE, clock_unix_ms) + tip + encode_varints(self.slice_id),
            encode_ranges(self.slice_epochs) + encode_ranges(self.raw_heights) + bytes([self.is_subscribed]),
            encode_ranges(self.manifest_epochs) + encode_ranges(self.repair_epochs),
            encode_varints(self.certificate_weight, self.load),
        ])  # fmt: skip

    @classmethod
    def parse(cls, parser: Parser) -> Self:
        clock_unix_ms = parser.read_varint()
        tip = (parser.read_varint(), parser.read_bytes(32), parser.read_varint()) if parser.read_varint() else None
        holdings = (parser.read_varint(), parser.read_ranges(), parser.read_ranges(), bool(parser.read_varint()))
        claims = (parser.read_ranges(), parser.read_ranges(), parser.read_varint(), parser.read_varint())
        return cls(tip, *holdings, *claims, clock_unix_ms)


def get_block_id(chain: Chain, height: int) -> bytes:
    return blake3(chain.blocks[height].header).digest() if height >= 0 else chain.chain_id


def get_tip(chain: Chain, height: int) -> tuple[int, bytes, int]:
    return height, get_block_id(chain, height), chain.blocks[height].timestamp_ms


def encode_header_batch(chain: Chain, heights: range) -> bytes:
    """Returns the correct response to a request for the headers of `heights`."""
    headers = b"".join(chain.blocks[height].header[8:20] + chain.blocks[height].header[52:] for height in heights)
    certified_heights = [height for height in heights if height % 256 == 0 or height == heights[-1]]
    return b"".join([
        encode_varints(heights[0]) + get_block_id(chain, heights[0] - 1) + encode_varints(len(heights)),
        encode_bytes(headers) + encode_varints(len(certified_heights)),
        *(encode_varints(height) + encode_bytes(chain.blocks[height].certificate) for height in certified_heights),
    ])  # fmt: skip


def expand_label(secret: bytes, label: bytes, context: bytes = b"", byte_count: int = 32) -> bytes:
    info = struct.pack(">HB", byte_count, 6 + len(label)) + b"tls13 " + label + bytes([len(context)]) + context
    return hmac.digest(secret, info + b"\1", "sha256")[:byte_count]


def derive_next_secret(secret: bytes, key_material: bytes) -> bytes:
    return hmac.digest(expand_label(secret, b"derived", hashlib.sha256().digest()), key_material, "sha256")


def prefix_length(data: bytes, length_bytes: int) -> bytes:
    return len(data).to_bytes(length_bytes, "big") + data


class RecordKey:
    def __init__(self, secret: bytes) -> None:
        self.cipher = AESGCM(expand_label(secret, b"key", byte_count=16))
        self.iv = int.from_bytes(expand_label(secret, b"iv", byte_count=12), "big")
        self.sequence = -1

    def create_nonce(self) -> bytes:
        self.sequence += 1
        return (self.iv ^ self.sequence).to_bytes(12, "big")

    def seal_record(self, content: bytes, content_type: int = 23) -> bytes:
        header = struct.pack(">BHH", 23, 0x0303, len(content) + 17)
        return header + self.cipher.encrypt(self.create_nonce(), content + bytes([content_type]), header)

    def open_record(self, header: bytes, ciphertext: bytes) -> tuple[int, bytes]:
        plaintext = self.cipher.decrypt(self.create_nonce(), ciphertext, header).rstrip(b"\0")
        return plaintext[-1], plaintext[:-1]


class MockPeer:
    """One connection from `source_ip` to a node. It holds no data, and subclasses override its `handle_` methods."""

    def __init__(self, source_ip: str) -> None:
        self.source_ip = source_ip
        self.signing_key = Ed25519PrivateKey.generate()
        self.is_open = False
        self.goodbye_reason: str | None = None
        self.node_announcement = Announcement()
        self.responses: dict[int, asyncio.Future[bytes | int]] = {}
        self.next_request_id = 0

    async def connect(self, node_address: str) -> Self:
        """Returns once the hellos are exchanged and the node has announced its holdings."""
        self.node_ip, port = node_address.split(":")
        local_address = (self.source_ip, 0)
        self.reader, self.writer = await asyncio.open_connection(self.node_ip, int(port), local_addr=local_address)
        await self._run_handshake()
        self.is_open, self._announced = True, asyncio.Event()
        retain_task(asyncio.create_task(self._receive_frames()))
        await asyncio.wait_for(self._announced.wait(), 10)
        return self

    async def _read_record(self) -> tuple[bytes, bytes]:
        header = await self.reader.readexactly(5)
        return header, await self.reader.readexactly(int.from_bytes(header[3:], "big"))

    async def _run_handshake(self) -> None:
        share = X25519PrivateKey.generate()
        extensions = {
            43: b"\x02\x03\x04",
            10: b"\x00\x02\x00\x1d",
            13: b"\x00\x02\x08\x07",
            51: prefix_length(b"\x00\x1d" + prefix_length(share.public_key().public_bytes_raw(), 2), 2),
            16: prefix_length(b"\x07cistern", 2),
            19: b"\x01\x02",
            20: b"\x01\x02",
        }
        encoded = b"".join(struct.pack(">H", kind) + prefix_length(value, 2) for kind, value in extensions.items())
        hello = b"\x03\x03" + os.urandom(32) + b"\x00\x00\x02\x13\x01\x01\x00" + prefix_length(encoded, 2)
        transcript = b"\x01" + prefix_length(hello, 3)
        self.writer.write(b"\x16\x03\x01" + prefix_length(transcript, 2))
        _, server_hello = await self._read_record()
        transcript += server_hello
        share_offset = server_hello.index(b"\x00\x33\x00\x24\x00\x1d\x00\x20") + 8
        shared_secret = share.exchange(X25519PublicKey.from_public_bytes(server_hello[share_offset:][:32]))
        secret = derive_next_secret(hmac.digest(bytes(32), bytes(32), "sha256"), shared_secret)
        client_secret = expand_label(secret, b"c hs traffic", hashlib.sha256(transcript).digest())
        server_key = RecordKey(expand_label(secret, b"s hs traffic", hashlib.sha256(transcript).digest()))
        while transcript[-36:-32] != b"\x14\x00\x00\x20":
            header, ciphertext = await self._read_record()
            if header[0] == 23:
                transcript += server_key.open_record(header, ciphertext)[1]
        master_secret, digest = derive_next_secret(secret, bytes(32)), hashlib.sha256(transcript).digest()
        self.send_key = RecordKey(expand_label(master_secret, b"c ap traffic", digest))
        self.receive_key = RecordKey(expand_label(master_secret, b"s ap traffic", digest))
        public_key = PUBLIC_KEY_PREFIX + self.signing_key.public_key().public_bytes_raw()
        flight = b"\x0b" + prefix_length(b"\x00" + prefix_length(prefix_length(public_key, 3) + b"\x00\x00", 3), 3)
        signed = b" " * 64 + b"TLS 1.3, client CertificateVerify\0" + hashlib.sha256(transcript + flight).digest()
        flight += b"\x0f" + prefix_length(b"\x08\x07" + prefix_length(self.signing_key.sign(signed), 2), 3)
        finished_key = expand_label(client_secret, b"finished")
        digest = hashlib.sha256(transcript + flight).digest()
        flight += b"\x14\x00\x00\x20" + hmac.digest(finished_key, digest, "sha256")
        self.writer.write(RecordKey(client_secret).seal_record(flight, 22))

    def send_bytes(self, data: bytes) -> None:
        if self.is_open and not self.writer.is_closing():
            chunks = (data[offset : offset + MAX_RECORD_BYTES] for offset in range(0, len(data), MAX_RECORD_BYTES))
            self.writer.write(b"".join(map(self.send_key.seal_record, chunks)))

    def send_control(self, message: bytes) -> None:
        self.send_bytes(struct.pack("<BI", 0, len(message)) + message)

    def send_data_start(self, request_id: int, payload_bytes: int) -> None:
        self.send_bytes(struct.pack("<BIQQ", 1, 16, request_id, payload_bytes))

    def send_data_part(self, part: bytes) -> None:
        self.send_bytes(struct.pack("<BI", 2, len(part)) + part)

    def send_data(self, request_id: int, payload: bytes) -> None:
        self.send_data_start(request_id, len(payload))
        if payload:
            self.send_data_part(payload)

    def send_refusal(self, request_id: int, refusal: int = UNAVAILABLE) -> None:
        self.send_control(encode_varints(REFUSE, request_id, refusal) + (b"\0" if refusal == BUSY else b""))

    def send_request(self, request: bytes) -> asyncio.Future[bytes | int]:
        """Returns a future of the payload, or of the refusal's index."""
        self.next_request_id += 1
        self.responses[self.next_request_id] = future = _loop.create_future()
        self.send_control(encode_varints(REQUEST, self.next_request_id) + request)
        return future

    def close(self) -> None:
        self.is_open = False
        self.writer.close()

    async def _receive_frames(self) -> None:
        buffer, payload, payload_id, payload_bytes = bytearray(), bytearray(), None, 0
        try:
            while True:
                content_type, content = self.receive_key.open_record(*await self._read_record())
                if content_type != 23:
                    break
                buffer += content
                while len(buffer) >= 5 and len(buffer) >= (end := 5 + struct.unpack_from("<I", buffer, 1)[0]):
                    kind, body = buffer[0], bytes(buffer[5:end])
                    del buffer[:end]
                    if kind == 0:
                        self._dispatch_control(Parser(body))
                    elif kind == 1:
                        payload, (payload_id, payload_bytes) = bytearray(), struct.unpack("<QQ", body)
                    else:
                        payload += body
                    if kind != 0 and len(payload) == payload_bytes:
                        self._finish_request(payload_id, bytes(payload))
        except (OSError, asyncio.IncompleteReadError):
            pass
        finally:
            self.close()

    def _finish_request(self, request_id: int | None, response: bytes | int) -> None:
        future = self.responses.pop(request_id, None) if request_id is not None else None
        if future and not future.done():
            future.set_result(response)

    def _dispatch_control(self, parser: Parser) -> None:
        kind = parser.read_varint()
        if kind == PEERING:
            self.handle_peering(parser.read_varint(), parser)
        elif kind == ANNOUNCE:
            self.node_announcement = Announcement.parse(parser)
            self._announced.set()
            self.handle_announcement()
        elif kind == REQUEST:
            self.handle_request(parser.read_varint(), parser.read_varint(), parser)
        elif kind == CANCEL:
            self.handle_cancel(parser.read_varint())
        elif kind == REFUSE:
            self._finish_request(parser.read_varint(), parser.read_varint())
        elif kind == ECHO:
            self.send_control(encode_varints(ECHO_REPLY, parser.read_varint(), int(time.monotonic() * 1000)))

    def handle_peering(self, kind: int, parser: Parser) -> None:
        if kind == HELLO:
            # The versions and the genesis values are copied from the node's hello.
            parser.read_varint(), parser.read_varint()
            for _ in range(2 * parser.read_varint()):
                parser.read_bytes(parser.read_varint())
            self.send_control(parser.data[: parser.offset] + self.encode_hello_suffix())
        elif kind == GOODBYE:
            self.goodbye_reason = parser.read_bytes(parser.read_varint()).decode()
        elif kind == QUERY:
            self.send_control(encode_varints(PEERING, RECORDS, 0))
        elif kind == PING:
            self.send_control(encode_varints(PEERING, PONG))

    def encode_hello_suffix(self) -> bytes:
        """Returns slice 0, no record, the observed IP address, no query and no capabilities."""
        return b"\0\0\0" + socket.inet_aton(self.node_ip) + b"\0\0"

    def handle_announcement(self) -> None:
        self.send_control(Announcement(tip=self.node_announcement.tip).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        self.send_refusal(request_id)

    def handle_cancel(self, request_id: int) -> None:
        pass


async def start_delay_proxy(listen_address: str, target_address: str, delay_s: float) -> None:
    """Forwards TCP with `delay_s` in each direction. The target sees the client's own IP address."""

    async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def write_due_bytes() -> None:
            while True:
                due_time, data = await queue.get()
                await asyncio.sleep(due_time - time.monotonic())
                if not data or writer.is_closing():
                    return writer.close()
                writer.write(data)

        task = asyncio.create_task(write_due_bytes())
        try:
            while data := await reader.read(1 << 18):
                queue.put_nowait((time.monotonic() + delay_s, data))
        except OSError:
            pass
        queue.put_nowait((time.monotonic() + delay_s, b""))
        await task

    async def handle_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        host, port = target_address.split(":")
        local_address = (writer.get_extra_info("peername")[0], 0)
        try:
            target = await asyncio.open_connection(host, int(port), local_addr=local_address)
        except OSError:
            return writer.close()
        retain_task(asyncio.create_task(forward_bytes(reader, target[1])))
        retain_task(asyncio.create_task(forward_bytes(target[0], writer)))

    host, port = listen_address.split(":")
    server = await asyncio.start_server(handle_client, host, int(port))
    retain_task(asyncio.create_task(server.serve_forever()))


def start_distant_nodes(nodes: Sequence[Node], round_trip_s: float, *arguments: object) -> None:
    """Starts `nodes` so that each advertises a proxy, which gives all their connections `round_trip_s`."""
    proxy_addresses = [f"{node.api_host}:7400" for node in nodes]
    for node, proxy_address in zip(nodes, proxy_addresses, strict=True):
        start_task(start_delay_proxy(proxy_address, node.listen_address, round_trip_s / 2)).result()
        node.seed_addresses = [address for address in proxy_addresses[:3] if address != proxy_address]
        node.start_process("--advertise", proxy_address, *arguments)
    for node in nodes:
        node.require_status()


def start_block_producer(chain: Chain, node: Node, batch_size: int = 1) -> None:
    """Extends `chain` in real time, and posts it to `node` in batches, of which only the last block is certified."""

    def produce_blocks() -> None:
        while True:
            due_time = (chain.blocks[-1].timestamp_ms + batch_size * chain.block_interval_ms) / 1000
            time.sleep(max(0, due_time - time.time()))
            for index in range(batch_size):
                chain.append_block(is_certified=index == batch_size - 1)
            node.post_blocks(chain, chain.heights[-batch_size:])

    threading.Thread(target=produce_blocks, daemon=True).start()


def read_memory_bytes(node: Node, field_name: str = "VmHWM") -> int:
    """Returns a field of /proc/PID/status. The default is the peak resident memory."""
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith(f"{field_name}:"))


DATA_SHARD_COUNT = 64


def encode_data_shards(data: bytes, height: int, upper_path: Sequence[bytes]) -> list[bytes]:
    """Returns the 64 data shards of the certificate bundle `data`, which claims `height`, all with one root.

    `upper_path` is the four Merkle nodes that cover the recovery shards.
    """
    shard_bytes = len(data) // DATA_SHARD_COUNT
    shards = [data[index * shard_bytes :][:shard_bytes] for index in range(DATA_SHARD_COUNT)]
    levels = [[blake3(shard).digest() for shard in shards]]
    while len(nodes := levels[-1]) > 2:
        levels.append([blake3(nodes[index] + nodes[index + 1]).digest() for index in range(0, len(nodes), 2)])
    height_mask = (1 << height % 256).to_bytes(32, "little")
    return [
        height_mask
        + encode_varints(index)
        + encode_bytes(shard)
        + b"".join([*(nodes[index >> depth ^ 1] for depth, nodes in enumerate(levels)), *upper_path])
        for index, shard in enumerate(shards)
    ]


class CertificateClaimant(MockPeer):
    """Claims coded certificates of interval 0, and answers a survey with `shard`, if that is set."""

    shard: bytes | None = None

    def __init__(self, source_ip: str) -> None:
        super().__init__(source_ip)
        self.surveyed = asyncio.Event()

    def handle_announcement(self) -> None:
        self.send_control(Announcement(tip=self.node_announcement.tip, certificate_weight=1 << 40).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind == CERTIFICATE_INDEX:
            self.send_data(request_id, encode_varints(255 << 20, False, True))
        elif kind == CERTIFICATE_SHARDS:
            self.send_data(request_id, bytes(32) + b"\0" + (b"\1" + self.shard if self.shard else b"\0"))
            self.surveyed.set()
        else:
            self.send_refusal(request_id)


class ShardSender:
    """One host that opens a connection for each of `shards` in turn, and keeps enough of them open for a decoding."""

    def __init__(self, source_ip: str, shards: Sequence[bytes | None]) -> None:
        self.source_ip, self.shards, self.sent_count = source_ip, shards, 0

    async def send_shards(self, node_address: str, max_count: int) -> None:
        peers = [await CertificateClaimant(self.source_ip).connect(node_address)]
        while self.sent_count < max_count:
            # A node limits the connections of one subnet.
            peer = CertificateClaimant(f"127.67.{self.sent_count % 4}.1")
            peer.shard = self.shards[self.sent_count % len(self.shards)]
            await peer.connect(node_address)
            try:
                await asyncio.wait_for(peer.surveyed.wait(), 3)
                self.sent_count += 1
                await peer.writer.drain()
                await asyncio.sleep(0.01)
            except TimeoutError:
                pass
            peers.append(peer)
            if len(peers) > DATA_SHARD_COUNT + 1:
                peers.pop(1).close()
        await asyncio.sleep(1)
        for peer in peers:
            peer.close()


SLICE_DROPLET_COUNT = 12
DRIP_INTERVAL_S = 0.4
Droplets = dict[tuple[int, int], bytes]


def load_droplets(chain: Chain, archive_path: Path, slice_id: int) -> Droplets:
    """Returns the droplets of `slice_id` by epoch and slot, from a temporary node that has no peers."""
    node = Node(chain.genesis_path).import_archive(archive_path, slice_id).start_process().require_status()

    async def request_droplets() -> Droplets:
        peer, droplets = await MockPeer("127.65.0.1").connect(node.listen_address), {}
        for epoch in range(*peer.node_announcement.slice_epochs[0]):
            for slot in range(SLICE_DROPLET_COUNT):
                payload = await peer.send_request(encode_varints(DROPLET, epoch, slice_id, slot))
                require_condition(isinstance(payload, bytes), f"the node refused slot {slot} of epoch {epoch}")
                droplets[epoch, slot] = payload
        return droplets

    droplets = start_task(request_droplets()).result(30)
    node.delete_data()
    return droplets


def load_slices(chain: Chain, archive_path: Path, slice_ids: Sequence[int]) -> dict[int, Droplets]:
    """Returns the result of `load_droplets` for each of `slice_ids`."""
    with ThreadPoolExecutor(4) as executor:
        slices = executor.map(lambda slice_id: load_droplets(chain, archive_path, slice_id), slice_ids)
        return dict(zip(slice_ids, slices, strict=True))


class DrippingHolder(MockPeer):
    """Claims a slice, and sends its first `prompt_count` droplets at once.

    It sends the next one at one byte in each `DRIP_INTERVAL_S`.
    """

    def __init__(self, source_ip: str, slice_id: int, droplets: Droplets, prompt_count: int) -> None:
        super().__init__(source_ip)
        self.slice_id, self.droplets, self.prompt_count = slice_id, droplets, prompt_count
        self.is_dripping = False
        self.queued_ids: set[int] = set()

    def handle_announcement(self) -> None:
        epochs = [(0, len(self.droplets) // SLICE_DROPLET_COUNT)]
        self.send_control(Announcement(self.node_announcement.tip, self.slice_id, epochs).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind != DROPLET:
            return self.send_refusal(request_id)
        epoch, _, slot = parser.read_varint(), parser.read_varint(), parser.read_varint()
        if self.prompt_count:
            self.prompt_count -= 1
            self.send_data(request_id, self.droplets[epoch, slot])
        elif self.is_dripping:
            self.queued_ids.add(request_id)
        else:
            self.is_dripping = True
            retain_task(asyncio.create_task(self.send_slowly(request_id, self.droplets[epoch, slot])))

    def handle_cancel(self, request_id: int) -> None:
        if request_id in self.queued_ids:
            self.queued_ids.remove(request_id)
            self.send_refusal(request_id, CANCELLED)

    async def send_slowly(self, request_id: int, payload: bytes) -> None:
        self.send_data_start(request_id, len(payload))
        for offset in range(len(payload)):
            if not self.is_open:
                return
            self.send_data_part(payload[offset : offset + 1])
            await asyncio.sleep(DRIP_INTERVAL_S)


async def connect_peers(peers: Sequence[MockPeer], node_address: str) -> None:
    """Connects `peers` as soon as `node_address` accepts connections."""

    async def connect_peer(peer: MockPeer) -> None:
        while not peer.is_open:
            try:
                await peer.connect(node_address)
            except ConnectionRefusedError:
                await asyncio.sleep(0.005)

    await asyncio.gather(*map(connect_peer, peers))


async def close_peers(peers: Sequence[MockPeer]) -> None:
    for peer in peers:
        peer.close()


def generate_fixed_history(chain: Chain, block_count: int) -> Chain:
    """Like `Chain.generate_history`, but only the last block has the current time.

    The ids of the other blocks, and so the droplet graphs of the epochs, are the same in every run.
    """
    for _ in range(block_count - 1):
        chain.append_block(1_600_000_000_171)
    chain.append_block(get_unix_time_ms())
    return chain
