"""Mock peers and set-up functions for the checks of bodies, certificates and manifests."""

import asyncio
import copy
import dataclasses
import hashlib
import hmac
import os
import socket
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from harness import Chain, Node, get_binary_path, run_tool
from mock_peer import (
    CANCELLED,
    CERTIFICATE_INDEX,
    CERTIFICATES,
    DRIP_INTERVAL_S,
    HELLO,
    PEERING,
    PUBLIC_KEY_PREFIX,
    QUERY,
    RECORDS,
    Announcement,
    MockPeer,
    Parser,
    RecordKey,
    derive_next_secret,
    encode_bytes,
    encode_varints,
    expand_label,
    prefix_length,
    retain_task,
)

INTERVAL_BLOCK_COUNT = 256
HEIGHT_WEIGHT = 1 << 20
TRICKLE_INTERVAL_S = 12


async def send_dripping_response(peer: MockPeer, request_id: int, payload: bytes, prompt_bytes: int = 1) -> None:
    """Sends the first `prompt_bytes` of `payload` at once, and then one byte in each `DRIP_INTERVAL_S`."""
    peer.send_data_start(request_id, len(payload))
    peer.send_data_part(payload[:prompt_bytes])
    for offset in range(prompt_bytes, len(payload)):
        await asyncio.sleep(DRIP_INTERVAL_S)
        if not peer.is_open:
            return
        peer.send_data_part(payload[offset : offset + 1])


def remove_optional_certificates(chain: Chain) -> Chain:
    """Returns a copy of `chain` in which only the checkpoints and the last block have a certificate."""
    stripped_chain = copy.copy(chain)
    stripped_chain.blocks = [
        block
        if height % INTERVAL_BLOCK_COUNT == 0 or height == chain.heights[-1]
        else dataclasses.replace(block, certificate=b"\0\0")
        for height, block in enumerate(chain.blocks)
    ]
    return stripped_chain


def declare_sparse_chain(chain: Chain) -> Chain:
    """Like `remove_optional_certificates`, and the genesis file schedules only the remaining ones."""
    sparse_chain = remove_optional_certificates(chain)
    sparse_chain.future_certificate_interval = INTERVAL_BLOCK_COUNT
    sparse_chain.register_genesis(chain.genesis_path)
    return sparse_chain


class WeightClaimant(MockPeer):
    """Announces a certificate weight above that of any node, and refuses every request."""

    def handle_announcement(self) -> None:
        self.send_control(Announcement(self.node_announcement.tip, certificate_weight=1 << 40).encode())


class CertificateTrickler(WeightClaimant):
    """Claims the raw certificates of interval 0, and supplies one correct certificate in each `TRICKLE_INTERVAL_S`.

    It takes the heights from `heights`, which several instances can share.
    """

    def __init__(self, source_ip: str, chain: Chain, heights: Iterator[int]) -> None:
        super().__init__(source_ip)
        self.chain, self.heights, self.supplied_count = chain, heights, 0
        self.pending_ids: list[int] = []

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind == CERTIFICATE_INDEX:
            self.send_data(request_id, encode_varints(255 * HEIGHT_WEIGHT, True, False))
        elif kind == CERTIFICATES:
            self.pending_ids.append(request_id)
            if len(self.pending_ids) == 1:
                delay_s = TRICKLE_INTERVAL_S if self.supplied_count else 0
                asyncio.get_running_loop().call_later(delay_s, self.send_certificate)
        else:
            self.send_refusal(request_id)

    def send_certificate(self) -> None:
        (request_id, *repeated_ids), self.pending_ids = self.pending_ids, []
        if height := next(self.heights, None):
            self.supplied_count += self.is_open
            self.send_data(request_id, encode_varints(height) + encode_bytes(self.chain.blocks[height].certificate))
        for repeated_id in repeated_ids:
            self.send_refusal(repeated_id, CANCELLED)


def sign_manifests(chain: Chain, archive_path: Path, node: Node, first_epoch: int = 0) -> None:
    """Signs the manifests from `first_epoch` on with a quorum of validators, and posts them to `node`."""
    arguments = ["--genesis", chain.genesis_path, "--api", node.api_address, "--from-epoch", str(first_epoch)]
    for index, key in enumerate(chain.validator_keys[:3]):
        key_path = Path(f"validator-{index}.key")
        key_path.touch(0o600)
        key_path.write_text(key.private_bytes_raw().hex() + "\n")
        arguments += ["--key", key_path]
    run_tool(get_binary_path(), "sign-manifests", *arguments, archive_path)


def get_min_header_height(nodes: Sequence[Node]) -> int:
    return min(node.get_status().get("header_height") or 0 for node in nodes)


def count_manifests(node: Node) -> int:
    return int(node.get_status().get("manifest_epoch_count") or 0)


def encode_address(address: str) -> bytes:
    ip, port = address.split(":")
    return b"\0" + socket.inet_aton(ip) + encode_varints(int(port))


def sign_record(key: Ed25519PrivateKey, address: str, slice_id: int, sequence: int = 1) -> bytes:
    fields = key.public_key().public_bytes_raw() + encode_address(address) + encode_varints(slice_id, sequence)
    return fields + key.sign(encode_bytes(b"cistern/peer/v1") + fields)


class DialedPeer(MockPeer):
    """One connection that a node has opened to `address`, whose owner has `signing_key`."""

    slice_id = 0

    def __init__(self, address: str, signing_key: Ed25519PrivateKey) -> None:
        super().__init__(address.partition(":")[0])
        self.address, self.signing_key = address, signing_key

    def encode_hello_suffix(self) -> bytes:
        record = sign_record(self.signing_key, self.address, self.slice_id)
        return encode_varints(self.slice_id, 1) + record + b"\0" + socket.inet_aton(self.node_ip) + b"\0\1"

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer, self.node_ip = reader, writer, writer.get_extra_info("peername")[0]
        try:
            await self._accept_handshake()
        except (OSError, asyncio.IncompleteReadError):
            return writer.close()
        self.is_open, self._announced = True, asyncio.Event()
        await self._receive_frames()

    async def _accept_handshake(self) -> None:
        _, client_hello = await self._read_record()
        share, legacy_id = X25519PrivateKey.generate(), client_hello[38 : 39 + client_hello[38]]
        extensions = b"\x00\x2b\x00\x02\x03\x04\x00\x33\x00\x24\x00\x1d\x00\x20" + share.public_key().public_bytes_raw()
        fields = b"\x03\x03" + os.urandom(32) + legacy_id + b"\x13\x01\x00" + prefix_length(extensions, 2)
        server_hello = b"\x02" + prefix_length(fields, 3)
        client_share = client_hello.partition(b"\x00\x33\x00\x26\x00\x24\x00\x1d\x00\x20")[2][:32]
        shared_secret = share.exchange(X25519PublicKey.from_public_bytes(client_share))
        transcript = client_hello + server_hello
        secret = derive_next_secret(hmac.digest(bytes(32), bytes(32), "sha256"), shared_secret)
        server_secret = expand_label(secret, b"s hs traffic", hashlib.sha256(transcript).digest())
        client_key = RecordKey(expand_label(secret, b"c hs traffic", hashlib.sha256(transcript).digest()))
        extensions = b"\x00\x10\x00\x0a\x00\x08\x07cistern\x00\x13\x00\x01\x02\x00\x14\x00\x01\x02"
        public_key = PUBLIC_KEY_PREFIX + self.signing_key.public_key().public_bytes_raw()
        flight = b"\x08" + prefix_length(prefix_length(extensions, 2), 3)
        flight += b"\x0d" + prefix_length(b"\x00" + prefix_length(b"\x00\x0d\x00\x04\x00\x02\x08\x07", 2), 3)
        flight += b"\x0b" + prefix_length(b"\x00" + prefix_length(prefix_length(public_key, 3) + b"\x00\x00", 3), 3)
        signed = b" " * 64 + b"TLS 1.3, server CertificateVerify\0" + hashlib.sha256(transcript + flight).digest()
        flight += b"\x0f" + prefix_length(b"\x08\x07" + prefix_length(self.signing_key.sign(signed), 2), 3)
        digest = hashlib.sha256(transcript + flight).digest()
        flight += b"\x14\x00\x00\x20" + hmac.digest(expand_label(server_secret, b"finished"), digest, "sha256")
        self.writer.write(
            b"\x16\x03\x03" + prefix_length(server_hello, 2) + RecordKey(server_secret).seal_record(flight, 22)
        )
        master_secret, digest = derive_next_secret(secret, bytes(32)), hashlib.sha256(transcript + flight).digest()
        self.send_key = RecordKey(expand_label(master_secret, b"s ap traffic", digest))
        self.receive_key = RecordKey(expand_label(master_secret, b"c ap traffic", digest))
        client_flight = b""
        while client_flight[-36:-32] != b"\x14\x00\x00\x20":
            header, ciphertext = await self._read_record()
            if header[0] == 23:
                client_flight += client_key.open_record(header, ciphertext)[1]

    def handle_peering(self, kind: int, parser: Parser) -> None:
        if kind == QUERY:
            return self.handle_query(parser)
        super().handle_peering(kind, parser)
        if kind == HELLO:
            parser.read_varint()
            if parser.read_varint():
                parser.read_bytes(37), parser.read_varint(), parser.read_varint(), parser.read_varint()
                parser.read_bytes(64)
            parser.read_bytes(5)
            if parser.read_varint():
                self.handle_query(parser)

    def handle_query(self, parser: Parser) -> None:
        records = self.select_records(parser.read_varint())
        self.send_control(encode_varints(PEERING, RECORDS, len(records)) + b"".join(records))

    def select_records(self, max_count: int) -> Sequence[bytes]:
        return []


async def start_listener(address: str, create_peer: Callable[[str, Ed25519PrivateKey], DialedPeer]) -> bytes:
    """Accepts connections at `address` under one key, and returns the record of that key."""
    signing_key = Ed25519PrivateKey.generate()

    async def handle_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await create_peer(address, signing_key).serve_connection(reader, writer)

    ip, port = address.split(":")
    server = await asyncio.start_server(handle_client, ip, int(port))
    retain_task(asyncio.create_task(server.serve_forever()))
    return sign_record(signing_key, address, create_peer(address, signing_key).slice_id)
