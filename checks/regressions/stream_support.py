"""Additions to harness.py: a chain with uneven bodies, a record parser, and packet filters."""

import contextlib
import http.client
import io
import json
import os
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

from blake3 import blake3
from harness import (
    HEADER,
    QUORUM_COUNT,
    SIGNATURE_ENTRY_BYTES,
    VALIDATOR_COUNT,
    Block,
    Chain,
    Node,
    disable_raw_imports,
    get_unix_time_ms,
    import_distinct_slices,
    start_network,
)

IS_CONTROL = os.environ.get("CISTERN_CONTROL") == "1"
CODED_EPOCH_BLOCK_COUNT = 96
START_TIME = time.monotonic()


def write_log(*values: object) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def map_in_parallel(function: Callable[[Any], Any], items: Iterable[Any], thread_count: int = 5) -> list[Any]:
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


@dataclass
class ParsedRecords:
    """The leading records that match the chain. `error` is "truncated" for a partial last record."""

    record_count: int = 0
    byte_count: int = 0
    heights_without_certificate: list[int] = field(default_factory=list)
    error: str | None = None


class UnevenChain(Chain):
    """A chain whose bodies have 0 to `body_bytes` bytes."""

    def append_block(self, timestamp_ms: int = 0, *, is_certified: bool = True, body_length: int | None = None) -> None:
        height, parent_hash = len(self.blocks), self.chain_id
        if self.blocks:
            parent_hash = blake3(self.blocks[-1].header).digest()
            timestamp_ms = max(timestamp_ms, self.blocks[-1].timestamp_ms + self.block_interval_ms)
        body_length = self.body_bytes if body_length is None else body_length
        body_seed = f"{self.branch_name}/{height}".encode()
        body_hash = blake3(blake3(body_seed).digest(body_length)).digest()
        header = HEADER.pack(height, timestamp_ms, body_length, parent_hash, body_hash)
        certificate = self.sign_header(header) if is_certified or height % 256 == 0 else b"\0\0"
        self.blocks.append(Block(header, certificate, timestamp_ms, body_seed))

    def sign_header(self, header: bytes, signer_indices: Sequence[int] = range(QUORUM_COUNT)) -> bytes:
        message = b"cistern/block/v1" + self.chain_id + blake3(header).digest()
        entries = [struct.pack("<H", index) + self.validator_keys[index].sign(message) for index in signer_indices]
        return struct.pack("<H", len(entries)) + b"".join(entries)

    def encode_records_with_signers(self, heights: Iterable[int], signer_indices: Sequence[int]) -> bytes:
        """Like `encode_records`, with the certificates of the quorum `signer_indices`."""
        return b"".join(
            self.blocks[height].header
            + (self.sign_header(self.blocks[height].header, signer_indices) if self.is_certified(height) else b"\0\0")
            + self.get_body(height)
            for height in heights
        )

    def is_valid_certificate(self, height: int, certificate: bytes) -> bool:
        if certificate == self.blocks[height].certificate:
            return True
        offsets = range(2, len(certificate), SIGNATURE_ENTRY_BYTES)
        signer_indices = sorted({certificate[offset] % VALIDATOR_COUNT for offset in offsets})
        expected = self.sign_header(self.blocks[height].header, signer_indices)
        return len(signer_indices) >= QUORUM_COUNT and certificate == expected

    def get_body_length(self, height: int) -> int:
        return HEADER.unpack(self.blocks[height].header)[2]

    def get_body(self, height: int) -> bytes:
        return blake3(self.blocks[height].body_seed).digest(self.get_body_length(height))

    def is_certified(self, height: int) -> bool:
        return len(self.blocks[height].certificate) > 2

    def generate_blocks(
        self,
        block_count: int,
        is_certified: Callable[[int], bool] = lambda _: True,
        get_body_length: Callable[[int], int | None] = lambda _: None,
        first_timestamp_ms: int | None = None,
    ) -> Self:
        """Fills an empty chain. The last block has a certificate, and by default the current time."""
        first_timestamp_ms = first_timestamp_ms or get_unix_time_ms() - (block_count - 1) * self.block_interval_ms
        for height in range(block_count):
            self.append_block(
                first_timestamp_ms,
                is_certified=is_certified(height) or height == block_count - 1,
                body_length=get_body_length(height),
            )
        return self

    def parse_records(self, data: bytes, first_height: int = 0) -> ParsedRecords:
        result, stream = ParsedRecords(), io.BytesIO(data)
        while header := stream.read(HEADER.size):
            height = first_height + result.record_count
            if height >= len(self.blocks) or not self.blocks[height].header.startswith(header):
                result.error = f"header mismatch at height {height}"
                break
            certificate = stream.read(2)
            certificate_length = 2 + int.from_bytes(certificate, "little") * SIGNATURE_ENTRY_BYTES
            certificate += stream.read(certificate_length - 2)
            body = stream.read(self.get_body_length(height))
            if not self.get_body(height).startswith(body):
                result.error = f"body mismatch at height {height}"
                break
            if len(certificate) < certificate_length or len(body) < self.get_body_length(height):
                result.error = "truncated"
                break
            if not self.is_valid_certificate(height, certificate):
                if certificate != b"\0\0" or height % 256 == 0:
                    result.error = f"certificate mismatch at height {height}"
                    break
                result.heights_without_certificate.append(height)
            result.record_count, result.byte_count = result.record_count + 1, stream.tell()
        return result


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def create_packet_filter() -> None:
    """Creates the address sets of `filter_packets`. Traffic of the API port always passes."""
    run_nft(
        """table ip faults {
            set drop_source { type ipv4_addr; }
            set drop_destination { type ipv4_addr; }
            set drop_inbound_syn { type ipv4_addr; }
            set reset { type ipv4_addr; }
            set partition { type ipv4_addr; }
            chain input {
                type filter hook input priority 0;
                tcp dport 7411 accept
                tcp sport 7411 accept
                tcp flags & rst == rst ip saddr @reset accept
                tcp flags & rst == rst ip daddr @reset accept
                ip saddr @drop_source drop
                ip daddr @drop_destination drop
                ip daddr @drop_inbound_syn tcp flags & (syn | ack) == syn drop
                ip saddr @reset meta l4proto tcp reject with tcp reset
                ip daddr @reset meta l4proto tcp reject with tcp reset
                ip saddr @partition ip daddr != @partition drop
                ip saddr != @partition ip daddr @partition drop
            }
        }""".replace("@reset", "@send_reset").replace("set reset", "set send_reset")
    )


def filter_packets(nodes: Sequence[Node], set_names: Sequence[str], verb: str = "add") -> None:
    """Adds the addresses of `nodes` to the sets of `create_packet_filter`, or with `verb` "delete" removes them."""
    addresses = ", ".join(node.api_host for node in nodes)
    run_nft("".join(f"{verb} element ip faults {name} {{ {addresses} }}\n" for name in set_names))


def measure_directory(directory: Path) -> int:
    """Returns the summed length of the files under `directory`."""
    total_bytes = 0
    for root, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                total_bytes += os.stat(os.path.join(root, name)).st_size
    return total_bytes


class LiveLedger:
    """Appends one certified block to `chain` per block interval, and posts it to `nodes` from their `next_height`."""

    def __init__(self, chain: UnevenChain, nodes: Sequence[Node], body_length: int = 100) -> None:
        self.chain, self.nodes, self.body_length = chain, nodes, body_length
        # The lengths of the next bodies, before `body_length` applies again.
        self.queued_body_lengths: list[int] = []
        self.next_heights = [len(chain.blocks)] * len(nodes)
        threading.Thread(target=self.post_blocks, daemon=True).start()

    def post_blocks(self) -> None:
        chain = self.chain
        while True:
            time.sleep(max(0, chain.blocks[-1].timestamp_ms + chain.block_interval_ms - get_unix_time_ms()) / 1000)
            body_length = self.queued_body_lengths.pop(0) if self.queued_body_lengths else self.body_length
            chain.append_block(get_unix_time_ms(), body_length=body_length)
            for index, node in enumerate(self.nodes):
                response = node.post_blocks(chain, range(self.next_heights[index], len(chain.blocks)), timeout_s=5)
                if response.status_code in (200, 409) and not response.error:
                    self.next_heights[index] = json.loads(response.body)["next_height"]


def read_stream(node: Node, path: str, bytes_per_s: float, max_bytes: int) -> int:
    """Reads and discards up to `max_bytes` of the response to `path` at `bytes_per_s`, and returns their number."""
    connection = http.client.HTTPConnection(node.api_host, node.api_port, timeout=90)
    byte_count = 0
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("GET", path)
        response = connection.getresponse()
        while response.status == 200 and byte_count < max_bytes and (piece := response.read(1 << 18)):
            byte_count += len(piece)
            time.sleep(len(piece) / bytes_per_s)
    return byte_count


def get_peak_resident_bytes(node: Node) -> int:
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM:"))


def start_coded_network(node_count: int, epoch_count: int) -> tuple[UnevenChain, Node]:
    """Starts nodes that hold `epoch_count` epochs only as slices, and returns one more such node, not started."""
    chain = UnevenChain(block_interval_ms=600_000, body_bytes=65_536, epoch_bytes=CODED_EPOCH_BLOCK_COUNT * 65_536)
    chain.generate_blocks(epoch_count * CODED_EPOCH_BLOCK_COUNT)
    *holders, node = [Node(chain.genesis_path) for _ in range(node_count)]
    disable_raw_imports()
    import_distinct_slices([*holders, node], chain.write_records(Path("archive"), chain.heights))
    node.seed_addresses = start_network(holders)
    return chain, node
