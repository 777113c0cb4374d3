"""Encodes and verifies the reference ledger's records, as docs/ledger-formats.md defines them."""

import struct
from dataclasses import dataclass
from typing import Literal

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .events import Block

HEADER = struct.Struct("<QQI32s32s")
SIGNATURE_COUNT = struct.Struct("<H")
SIGNATURE_ENTRY = struct.Struct("<H64s")
CHECKPOINT_INTERVAL = 256
# The genesis file schedules its multiples, which include the checkpoints.
CERTIFICATE_INTERVAL = 2
MIN_SAVED_SLICES = 200


def encode_certificate(signatures: list[tuple[int, bytes]]) -> bytes:
    return SIGNATURE_COUNT.pack(len(signatures)) + b"".join(SIGNATURE_ENTRY.pack(*entry) for entry in signatures)


def compute_digest(header: bytes, body: bytes) -> str:
    return blake3(header + body).hexdigest(12)


@dataclass(frozen=True)
class Genesis:
    network: str
    block_interval_ms: int
    max_block_bytes: int
    validators: list[bytes]
    epoch_bytes: int

    def compute_chain_id(self) -> bytes:
        name = self.network.encode()
        limits = struct.pack("<QIH", self.block_interval_ms, self.max_block_bytes, len(self.validators))
        return blake3(
            b"cistern/chain/v1" + struct.pack("<I", len(name)) + name + limits + b"".join(self.validators)
        ).digest()

    def encode_signed_message(self, header: bytes) -> bytes:
        return b"cistern/block/v1" + self.compute_chain_id() + blake3(header).digest()

    def format_toml(self) -> str:
        return (
            f'network = "{self.network}"\n'
            f"block_interval_ms = {self.block_interval_ms}\n"
            f"max_block_bytes = {self.max_block_bytes}\n"
            f"validators = {[key.hex() for key in self.validators]}\n"
            f"[coding]\nepoch_bytes = {self.epoch_bytes}\n"
            f"[certificates]\ninterval = {CERTIFICATE_INTERVAL}\n"
        )


class StreamParser:
    def __init__(self, genesis: Genesis) -> None:
        self._genesis = genesis
        self._valid_certificates: set[tuple[bytes, bytes]] = set()

    def parse_stream(self, stream: bytes) -> tuple[list[Block], int]:
        """Returns the complete records of `stream`, and the number of bytes after them."""
        blocks = []
        offset = 0
        while (entries_offset := offset + HEADER.size + SIGNATURE_COUNT.size) <= len(stream):
            header = stream[offset : offset + HEADER.size]
            height, _, body_bytes, _, _ = HEADER.unpack(header)
            (signature_count,) = SIGNATURE_COUNT.unpack_from(stream, offset + HEADER.size)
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

    def _classify_certificate(self, header: bytes, entries: bytes) -> Literal["absent", "valid", "invalid"]:
        if not entries:
            return "absent"
        if (header, entries) in self._valid_certificates:
            return "valid"
        validators = self._genesis.validators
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
