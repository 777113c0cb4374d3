"""Encodes and verifies the records of the reference and standard ledgers, as docs/ledger-formats.md defines them."""

import functools
import random
import struct
from dataclasses import dataclass
from typing import Literal

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from .events import Block

HEADER = struct.Struct("<QQI32s32s")
SIGNATURE_COUNT = struct.Struct("<H")
SIGNATURE_ENTRY = struct.Struct("<H64s")
CHECKPOINT_INTERVAL = 256
# The genesis file schedules its multiples, which include the checkpoints.
CERTIFICATE_INTERVAL = 2
SCHEDULE_TABLE = f"[certificates]\ninterval = {CERTIFICATE_INTERVAL}\n"
MIN_SAVED_SLICES = 200
KEY_COUNT = struct.Struct("<H")
KEY_BYTES = 32
MAX_VALIDATOR_COUNT = 255
# The standard ledger's blocks for each validator set. It is odd, so that half of the handovers are off the interval.
TERM_BLOCKS = 37


def encode_certificate(signatures: list[tuple[int, bytes]]) -> bytes:
    return SIGNATURE_COUNT.pack(len(signatures)) + b"".join(SIGNATURE_ENTRY.pack(*entry) for entry in signatures)


def compute_digest(header: bytes, body: bytes) -> str:
    return blake3(header + body).hexdigest(12)


@functools.cache
def derive_term_keys(network: str, term: int) -> list[Ed25519PrivateKey]:
    generator = random.Random(f"{network} {term}")
    return [Ed25519PrivateKey.from_private_bytes(generator.randbytes(32)) for _ in range(generator.randint(4, 7))]


def list_public_keys(keys: list[Ed25519PrivateKey]) -> list[bytes]:
    return [key.public_key().public_bytes_raw() for key in keys]


@dataclass(frozen=True)
class Genesis:
    network: str
    block_interval_ms: int
    max_block_bytes: int
    validators: list[bytes]
    epoch_bytes: int
    # Selects the standard ledger, whose validators all change after each `TERM_BLOCKS` blocks.
    has_handovers: bool

    def get_term(self, height: int) -> int:
        return height // TERM_BLOCKS if self.has_handovers else 0

    def is_handover(self, height: int) -> bool:
        return self.get_term(height) != self.get_term(height + 1)

    def get_validators(self, height: int) -> list[bytes]:
        term = self.get_term(height)
        return list_public_keys(derive_term_keys(self.network, term)) if term else self.validators

    def encode_header_suffix(self, height: int) -> bytes:
        keys = self.get_validators(height + 1) if self.is_handover(height) else []
        return KEY_COUNT.pack(len(keys)) + b"".join(keys) + b"\0" if self.has_handovers else b""

    def compute_chain_id(self) -> bytes:
        name = self.network.encode()
        limits = struct.pack("<QIH", self.block_interval_ms, self.max_block_bytes, len(self.validators))
        standard_prefix = b"cistern/standard-chain/v1" + KEY_COUNT.pack(MAX_VALIDATOR_COUNT)
        prefix = standard_prefix if self.has_handovers else b"cistern/chain/v1"
        return blake3(prefix + struct.pack("<I", len(name)) + name + limits + b"".join(self.validators)).digest()

    def encode_signed_message(self, header: bytes) -> bytes:
        return b"cistern/block/v1" + self.compute_chain_id() + blake3(header).digest()

    def format_toml(self, top_level_keys: str = "", tables: str = SCHEDULE_TABLE) -> str:
        top_level_keys += 'ledger = "standard"\n' if self.has_handovers else ""
        return (
            f'network = "{self.network}"\n'
            f"block_interval_ms = {self.block_interval_ms}\n"
            f"max_block_bytes = {self.max_block_bytes}\n"
            f"validators = {[key.hex() for key in self.validators]}\n"
            f"{top_level_keys}[coding]\nepoch_bytes = {self.epoch_bytes}\n{tables}"
        )


class StreamParser:
    def __init__(self, genesis: Genesis) -> None:
        self._genesis = genesis
        self._valid_certificates: set[tuple[bytes, bytes]] = set()

    def parse_stream(self, stream: bytes) -> tuple[list[Block], int]:
        """Returns the complete records of `stream`, and the number of bytes after them."""
        blocks = []
        offset = 0
        while (header_end := self._find_header_end(stream, offset)) + SIGNATURE_COUNT.size <= len(stream):
            entries_offset = header_end + SIGNATURE_COUNT.size
            header = stream[offset:header_end]
            height, _, body_bytes, _, _ = HEADER.unpack_from(header)
            (signature_count,) = SIGNATURE_COUNT.unpack_from(stream, header_end)
            body_offset = entries_offset + signature_count * SIGNATURE_ENTRY.size
            if body_offset + body_bytes > len(stream):
                break
            offset = body_offset + body_bytes
            certificate = self._classify_certificate(header, stream[entries_offset:body_offset])
            blocks.append(Block(height, compute_digest(header, stream[body_offset:offset]), certificate))
        return blocks, len(stream) - offset

    def list_certified_heights(self, stream: bytes) -> list[int]:
        """Returns the scheduled heights of which `stream` has a valid certificate."""
        heights = (block.height for block in self.parse_stream(stream)[0] if block.certificate == "valid")
        return [height for height in heights if height % CERTIFICATE_INTERVAL == 0]

    def _find_header_end(self, stream: bytes, offset: int) -> int:
        offset += HEADER.size
        if not self._genesis.has_handovers:
            return offset
        key_count = int.from_bytes(stream[offset : offset + KEY_COUNT.size], "little")
        return offset + KEY_COUNT.size + key_count * KEY_BYTES + 1

    def _classify_certificate(self, header: bytes, entries: bytes) -> Literal["absent", "valid", "invalid"]:
        if not entries:
            return "absent"
        if (header, entries) in self._valid_certificates:
            return "valid"
        validators = self._genesis.get_validators(HEADER.unpack_from(header)[0])
        signatures = list(SIGNATURE_ENTRY.iter_unpack(entries))
        indices = [index for index, _ in signatures]
        if indices != sorted(set(indices)) or indices[-1] >= len(validators) or 3 * len(indices) <= 2 * len(validators):
            return "invalid"
        message = self._genesis.encode_signed_message(header)
        try:
            for index, signature in signatures:
                Ed25519PublicKey.from_public_bytes(validators[index]).verify(signature, message)
        except InvalidSignature:
            return "invalid"
        self._valid_certificates.add((header, entries))
        return "valid"
