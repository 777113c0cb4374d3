"""Generates the true chain from a seed, and records that must be refused."""

import random
import threading
import time
from dataclasses import dataclass

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .events import EventWriter, Header, Produced
from .formats import (
    CERTIFICATE_INTERVAL,
    HEADER,
    TERM_BLOCKS,
    Genesis,
    compute_digest,
    derive_term_keys,
    encode_certificate,
    list_public_keys,
)

MAX_BLOCK_BYTES = 500_000
# Every node stores the blocks after the last epoch raw, so their size decides the disk use of a run.
MAX_TAIL_BLOCK_BYTES = 6000
VALIDATOR_COUNT = 4
FORGERIES = [
    "changed_body",
    "changed_certificate",
    "reused_certificate",
    "minority",
    "repeated_signer",
    "foreign_keys",
    "uncertified",
    "cut",
]


@dataclass(frozen=True)
class TrueBlock:
    header: bytes
    certificate: bytes
    body: bytes


def list_quorum(keys: list[Ed25519PrivateKey]) -> list[int]:
    """Returns the fewest validator indices that can certify a block."""
    return list(range(2 * len(keys) // 3 + 1))


def draw_body_length(generator: random.Random) -> int:
    lengths = [0, generator.randint(1, 2048), generator.randint(2048, 120_000), MAX_BLOCK_BYTES]
    return generator.choices(lengths, weights=[10, 20, 67, 3])[0]


class Ledger:
    def __init__(
        self,
        seed: int,
        block_interval_ms: int,
        epoch_bytes: int,
        epoch_count: int,
        seal_delay_blocks: int,
        has_handovers: bool,
        log: EventWriter,
    ) -> None:
        self._generator = random.Random(seed)
        self._log = log
        self._lock = threading.Lock()
        self._blocks: list[TrueBlock] = []
        self._keys = self._draw_keys(self._generator)
        public_keys = list_public_keys(self._keys)
        self.genesis = Genesis(
            f"blackbox-{seed}", block_interval_ms, MAX_BLOCK_BYTES, public_keys, epoch_bytes, has_handovers
        )

        self._body_lengths: list[int] = []
        self.epoch_last_heights: list[int] = []
        for _ in range(epoch_count):
            first_height = len(self._body_lengths)
            while sum(self._body_lengths[first_height:]) < epoch_bytes:
                self._body_lengths.append(draw_body_length(self._generator))
            self.epoch_last_heights.append(len(self._body_lengths) - 1)
        current_height = self.epoch_last_heights[-1] - seal_delay_blocks
        self.origin_ms = int(time.time() * 1000) - current_height * block_interval_ms

    def get_tip_height(self) -> int:
        return (int(time.time() * 1000) - self.origin_ms) // self.genesis.block_interval_ms

    def encode_stream(
        self,
        first_height: int,
        last_height: int,
        generator: random.Random,
        certified_fraction: float = 0.5,
        certificate_interval: int = CERTIFICATE_INTERVAL,
    ) -> bytes:
        """Encodes the inclusive range, with about `certified_fraction` of the unscheduled certificates."""
        parts = []
        for height in range(first_height, last_height + 1):
            block = self.get_block(height)
            is_certified = (
                height == last_height or height % certificate_interval == 0 or generator.random() < certified_fraction
            ) or self.genesis.is_handover(height)
            parts += [block.header, block.certificate if is_certified else encode_certificate([]), block.body]
        return b"".join(parts)

    def forge_record(self, height: int, forgery: str, generator: random.Random) -> bytes:
        """`forgery` is one of `FORGERIES`, "retired_keys", or "fork", whose valid certificate must halt the node."""
        keys = self._get_keys(height)
        quorum = list_quorum(keys)
        block = self.get_block(height)
        false_body = bytes([block.body[0] ^ 1]) + block.body[1:] if block.body else b"\0"
        false_header = self._encode_header(height, false_body)
        match forgery:
            case "changed_body" if block.body:
                body = bytearray(block.body)
                body[generator.randrange(len(body))] ^= 1
                return block.header + block.certificate + body
            case "changed_certificate":
                return block.header + self._sign_header(b"", keys, quorum) + block.body
            case "cut":
                return (block.header + block.certificate + block.body)[:-1]
            case "fork":
                certificate = self._sign_header(false_header, keys, quorum)
            case "minority":
                certificate = self._sign_header(false_header, keys, quorum[:-1])
            case "repeated_signer":
                certificate = self._sign_header(false_header, keys, [*quorum[:-1], quorum[-2]])
            case "retired_keys" if height >= TERM_BLOCKS:
                keys = self._get_keys(height - TERM_BLOCKS)
                certificate = self._sign_header(false_header, keys, list_quorum(keys))
            case "foreign_keys":
                certificate = self._sign_header(false_header, self._draw_keys(generator), [0, 1, 2])
            case "uncertified":
                certificate = encode_certificate([])
            case _:
                certificate = block.certificate
        return false_header + certificate + false_body

    def forge_branch(self, heights: range, is_certified: bool) -> bytes:
        """Encodes linked records with false bodies, the first of which is a child of the true chain."""
        parts = []
        parent_id = None
        for height in heights:
            body = b"forged %d" % height
            header = self._encode_header(height, body, parent_id)
            parent_id = blake3(header).digest()
            keys = self._get_keys(height)
            parts += [header, self._sign_header(header, keys, list_quorum(keys) if is_certified else []), body]
        return b"".join(parts)

    def forge_long_range_branch(self, heights: range) -> bytes:
        """Encodes a branch of the standard ledger in which the validators of its first height never hand over."""
        keys = self._get_keys(heights.start)
        parts = []
        parent_id = None
        for height in heights:
            body = b"long range %d" % height
            header = self._encode_header(height, body, parent_id)[: HEADER.size] + self.genesis.encode_header_suffix(0)
            parent_id = blake3(header).digest()
            parts += [header, self._sign_header(header, keys, list_quorum(keys)), body]
        return b"".join(parts)

    def find_blocks(self, content: bytes) -> set[int]:
        """Returns the heights of the true blocks in `content`, also those after a record that cannot be parsed."""
        heights = set()
        offset = 0
        for height, block in enumerate(self._blocks):
            if (header_offset := content.find(block.header, offset)) >= 0:
                offset = header_offset + len(block.header)
                if block.body in content[offset : offset + len(block.certificate) + len(block.body)]:
                    heights.add(height)
        return heights

    def get_block(self, height: int) -> TrueBlock:
        with self._lock:
            while len(self._blocks) <= height:
                self._produce_block()
            return self._blocks[height]

    def _produce_block(self) -> None:
        height = len(self._blocks)
        is_tail = height >= len(self._body_lengths)
        body_bytes = self._generator.randint(0, MAX_TAIL_BLOCK_BYTES) if is_tail else self._body_lengths[height]
        body = self._generator.randbytes(body_bytes)
        header = self._encode_header(height, body)
        keys = self._get_keys(height)
        signer_count = self._generator.randint(len(list_quorum(keys)), len(keys))
        certificate = self._sign_header(header, keys, sorted(self._generator.sample(range(len(keys)), signer_count)))
        self._blocks.append(TrueBlock(header, certificate, body))
        _, timestamp_ms, _, parent_id, _ = HEADER.unpack_from(header)
        fields = Header(height, blake3(header).hexdigest(), parent_id.hex(), timestamp_ms, body_bytes)
        record_bytes = len(header) + len(certificate) + body_bytes
        self._log.write_event(Produced(height, compute_digest(header, body), body_bytes, record_bytes, fields))

    def _get_keys(self, height: int) -> list[Ed25519PrivateKey]:
        term = self.genesis.get_term(height)
        return derive_term_keys(self.genesis.network, term) if term else self._keys

    def _encode_header(self, height: int, body: bytes, parent_id: bytes | None = None) -> bytes:
        if parent_id is None:
            parent_id = blake3(self._blocks[height - 1].header).digest() if height else self.genesis.compute_chain_id()
        timestamp_ms = self.origin_ms + height * self.genesis.block_interval_ms
        prefix = HEADER.pack(height, timestamp_ms, len(body), parent_id, blake3(body).digest())
        return prefix + self.genesis.encode_header_suffix(height)

    def _sign_header(self, header: bytes, keys: list[Ed25519PrivateKey], signers: list[int]) -> bytes:
        message = self.genesis.encode_signed_message(header)
        return encode_certificate([(index, keys[index].sign(message)) for index in signers])

    @staticmethod
    def _draw_keys(generator: random.Random) -> list[Ed25519PrivateKey]:
        return [Ed25519PrivateKey.from_private_bytes(generator.randbytes(32)) for _ in range(VALIDATOR_COUNT)]
