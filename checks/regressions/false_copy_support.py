"""A network whose volunteers copy false slices under a stolen manifest key, or true ones with CISTERN_CONTROL=1."""

import asyncio
import os
import struct
import time
from pathlib import Path

from harness import Chain, Node, blake3, wait_until
from mock_peer import (
    DROPLET,
    DROPLET_HASHES,
    SLICE_DROPLET_COUNT,
    Announcement,
    Parser,
    close_peers,
    connect_peers,
    encode_varints,
    get_block_id,
    start_task,
)
from volunteer_support import (
    ARCHIVE_SLICE_ID,
    IS_CONTROL,
    MANIFEST_TOPIC,
    SLICE_HASHES,
    KeyPeer,
    StatementSource,
    generate_key,
    sign_statement,
    wait_for_joins,
    write_genesis,
)

VOLUNTEER_COUNT = 205
LAST_HEIGHT = 31
ARCHIVE_PATH = Path("archive.blocks")


async def fetch_slices(archive: Node) -> tuple[bytearray, list[list[bytes]]]:
    """Returns the slice hashes of epoch 0, and its droplets for the ids of the volunteers."""
    peer = await KeyPeer("127.66.0.1").connect(archive.listen_address)

    async def fetch_payload(*request: int) -> bytes:
        while not isinstance(payload := await peer.send_request(encode_varints(*request)), bytes):
            await asyncio.sleep(0.005)
        return payload

    slices = []
    for slice_id in range(VOLUNTEER_COUNT):
        await fetch_payload(DROPLET_HASHES, 0, slice_id)
        slices.append([await fetch_payload(DROPLET, 0, slice_id, slot) for slot in range(SLICE_DROPLET_COUNT)])
    slice_hashes = bytearray(await fetch_payload(SLICE_HASHES, 0))
    peer.close()
    return slice_hashes, slices


def hash_droplets(droplets: list[bytes]) -> bytes:
    return b"".join(blake3(droplet).digest() for droplet in droplets)


class FalseManifest:
    """The forged droplets of epoch 0, their slice hashes, and the statement of those."""

    def __init__(self, chain: Chain, archive: Node) -> None:
        self.slice_hashes, self.slices = start_task(fetch_slices(archive)).result(60)
        last_block_id = get_block_id(chain, LAST_HEIGHT)
        for slice_id, droplets in enumerate(self.slices):
            for slot in range(1, SLICE_DROPLET_COUNT):
                droplet = bytearray(droplets[slot])
                droplet[int.from_bytes(os.urandom(4)) % len(droplet)] ^= 1
                droplets[slot] = bytes(droplet)
            slice_hash = blake3(struct.pack("<I", slice_id) + hash_droplets(droplets), key=last_block_id).digest(16)
            self.slice_hashes[16 * slice_id : 16 * slice_id + 16] = slice_hash
        fields = struct.pack("<5Q", 1024, 1024, 0, LAST_HEIGHT, LAST_HEIGHT) + last_block_id
        digest = blake3(fields + blake3(self.slice_hashes).digest(), derive_key_context="cistern manifest digest v1")
        self.statement = sign_statement(chain, "0.key", MANIFEST_TOPIC, 1, {0: digest.digest()})


class FalseSliceSource(StatementSource):
    """Claims to be an archive of epoch 0, and supplies the slices of `manifest`."""

    manifest_epochs = ((0, 1),)

    def __init__(self, manifest: FalseManifest) -> None:
        super().__init__("127.66.0.1", manifest.statement, MANIFEST_TOPIC, 1, [(0, 1)])
        self.manifest, self.droplet_count = manifest, 0

    def create_announcement(self) -> Announcement:
        return Announcement(self.node_announcement.tip, ARCHIVE_SLICE_ID, [(0, 1)])

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind == SLICE_HASHES:
            self.send_data(request_id, bytes(self.manifest.slice_hashes))
        elif kind in (DROPLET, DROPLET_HASHES):
            _, slice_id = parser.read_varint(), parser.read_varint()
            if slice_id >= VOLUNTEER_COUNT:
                return self.send_refusal(request_id)
            droplets = self.manifest.slices[slice_id]
            self.droplet_count += kind == DROPLET
            self.send_data(request_id, droplets[parser.read_varint()] if kind == DROPLET else hash_droplets(droplets))
        else:
            super().handle_request(request_id, kind, parser)


def start_copiers() -> tuple[Chain, Node, list[Node], int]:
    """Returns the chain, the archive's node, the joined volunteers, and how many of them got false droplets."""
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=32 << 20).generate_history(LAST_HEIGHT + 2)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archive_path = chain.write_records(ARCHIVE_PATH, chain.heights)
    archive = Node(genesis_path).start_process("--slice-id", 1000, "--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(manifest_epoch_count=1)
    manifest = None if IS_CONTROL else FalseManifest(chain, archive)

    volunteers, liars = [], []

    def connect_liar(node: Node) -> None:
        if manifest:
            liars.append(FalseSliceSource(manifest))
            start_task(connect_peers(liars[-1:], node.listen_address)).result(30)

    connect_liar(archive)
    time.sleep(1)
    for slice_id in range(VOLUNTEER_COUNT):
        volunteers.append(Node(genesis_path, [archive.listen_address]).start_process("--slice-id", slice_id))
        connect_liar(volunteers[-1])
    wait_for_joins(archive, volunteers, 90)
    start_task(close_peers(liars)).result()
    false_slice_count = sum(liar.droplet_count > 0 for liar in liars)
    wait_until(lambda: archive.has_status(saved_height=LAST_HEIGHT), 45)
    return chain, archive, volunteers, false_slice_count
