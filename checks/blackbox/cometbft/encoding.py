"""CometBFT's protobuf encodings and hashes, computed from the JSON of its RPC."""

import base64
import calendar
import hashlib
import struct
import time
from typing import Any

Json = dict[str, Any]
PART_BYTES = 65_536
ZERO_TIME = "0001-01-01T00:00:00Z"
ZERO_TIME_S = -62_135_596_800
PRECOMMIT_TYPE = 2
HEADER_HASH_FIELDS = [
    "last_commit_hash", "data_hash", "validators_hash", "next_validators_hash", "consensus_hash", "app_hash",
    "last_results_hash", "evidence_hash", "proposer_address",
]  # fmt: skip


def encode_varint(value: int) -> bytes:
    value %= 1 << 64
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_message(number: int, content: bytes) -> bytes:
    return encode_varint(number << 3 | 2) + encode_varint(len(content)) + content


def encode_field(number: int, value: int | bytes) -> bytes:
    """Omits a default value, unlike `encode_message`."""
    if not value:
        return b""
    return encode_message(number, value) if isinstance(value, bytes) else bytes([number << 3]) + encode_varint(value)


def compute_root(leaves: list[bytes]) -> str:
    """Returns the root of RFC 6962 in the RPC's hexadecimal."""
    if len(leaves) <= 1:
        return hashlib.sha256(b"\0" + leaves[0] if leaves else b"").hexdigest().upper()
    split = 1 << (len(leaves) - 1).bit_length() - 1
    children = bytes.fromhex(compute_root(leaves[:split]) + compute_root(leaves[split:]))
    return hashlib.sha256(b"\1" + children).hexdigest().upper()


def format_time(time_ms: int) -> str:
    fraction = f".{time_ms % 1000:03}".rstrip(".0")
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time_ms // 1000)) + fraction + "Z"


def encode_time(text: str) -> bytes:
    seconds = ZERO_TIME_S if text == ZERO_TIME else calendar.timegm(time.strptime(text[:19], "%Y-%m-%dT%H:%M:%S"))
    return encode_field(1, seconds) + encode_field(2, int(text[20:-1].ljust(9, "0")))


def encode_block_id(block_id: Json) -> bytes:
    parts = encode_field(1, block_id["parts"]["total"]) + encode_field(2, bytes.fromhex(block_id["parts"]["hash"]))
    return encode_field(1, bytes.fromhex(block_id["hash"])) + encode_message(2, parts)


def encode_vote(chain_id: str, height: int, round_index: int, block_id: Json | None, timestamp: str) -> bytes:
    """Returns the signed bytes of a precommit, which is for nil without `block_id`."""
    vote = encode_field(1, PRECOMMIT_TYPE) + struct.pack("<Bq", 2 << 3 | 1, height)
    vote += struct.pack("<Bq", 3 << 3 | 1, round_index) if round_index else b""
    vote += encode_message(4, encode_block_id(block_id)) if block_id else b""
    vote += encode_message(5, encode_time(timestamp)) + encode_field(6, chain_id.encode())
    return encode_varint(len(vote)) + vote


def encode_signature(entry: Json) -> bytes:
    prefix = encode_field(1, entry["block_id_flag"]) + encode_field(2, bytes.fromhex(entry["validator_address"]))
    signature = base64.b64decode(entry["signature"] or "")
    return prefix + encode_message(3, encode_time(entry["timestamp"])) + encode_field(4, signature)


def encode_block(block: Json) -> tuple[bytes, Json]:
    """Returns the protobuf `Block` and its `block_id`."""
    header, commit = block["header"], block["last_commit"]
    version = encode_field(1, int(header["version"]["block"])) + encode_field(2, int(header["version"]["app"]))
    values: list[int | bytes] = [version, header["chain_id"].encode(), int(header["height"])]
    values += [encode_time(header["time"]), encode_block_id(header["last_block_id"])]
    values += [bytes.fromhex(header[name]) for name in HEADER_HASH_FIELDS]
    # The hash wraps each scalar in a message of one field.
    leaves = [v if isinstance(v, bytes) and i in (0, 3, 4) else encode_field(1, v) for i, v in enumerate(values)]
    last_commit = encode_field(1, int(commit["height"])) + encode_field(2, commit["round"])
    last_commit += encode_message(3, encode_block_id(commit["block_id"]))
    last_commit += b"".join(encode_message(4, encode_signature(entry)) for entry in commit["signatures"])
    body = encode_message(1, b"".join(encode_field(number, value) for number, value in enumerate(values, 1)))
    body += encode_message(2, b"".join(encode_message(1, base64.b64decode(tx)) for tx in block["data"]["txs"]))
    body += encode_message(3, b"") + encode_message(4, last_commit)
    parts = [body[offset : offset + PART_BYTES] for offset in range(0, len(body), PART_BYTES)]
    return body, {"hash": compute_root(leaves), "parts": {"total": len(parts), "hash": compute_root(parts)}}


def split_bodies(stream: bytes) -> list[bytes]:
    """Returns the bodies of the complete records of a Cistern block stream, as docs/cometbft.md defines it."""
    bodies = []
    offset = 0
    while offset + 8 <= len(stream):
        header_bytes, body_bytes = struct.unpack_from("<II", stream, offset)
        offset += 4 + header_bytes
        offset += 4 + int.from_bytes(stream[offset : offset + 4], "little") + body_bytes
        if offset <= len(stream):
            bodies.append(stream[offset - body_bytes : offset])
    return bodies
