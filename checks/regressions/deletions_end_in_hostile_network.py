"""P4, P21 and P120: the deletions that wait for a quorum still happen in a network like a real one.

Of 180 dialable peers a third lie: they claim everything, and refuse, ignore requests or stall their handshakes. They
also report the addresses of three times as many undialable nodes, and of departed ones. Every honest node must prune
its certificates, and save a posted epoch. Default drains of the fed node and of an undialable one must exit 0, and lose
nothing.

If CISTERN_PEER_BINARIES names the directory of another release, half of the honest peers run that.
"""

import asyncio
import os
import random
import time
from collections.abc import Sequence
from pathlib import Path
from typing import ClassVar

from durability_support import ValidatorChain, log_progress, require_nodes, start_nodes, wait_for_nodes
from harness import Ed25519PrivateKey, Node, Verdict, import_distinct_slices, run_long_check, use_tmpfs
from liar_support import DialedPeer, sign_record, start_listener
from mock_peer import Announcement, Parser, encode_varints, start_task
from retention_support import drop_connection_requests, run_drain, set_min_saved_slices

HONEST_COUNT = 120
LIAR_COUNT = 60
UNDIALABLE_COUNT = 3 * (HONEST_COUNT + LIAR_COUNT)
DEPARTED_COUNT = 100
MIN_SAVED_SLICES = 110
EPOCH_BLOCK_COUNT = 256
BODY_BYTES = 20_480
IMPORTED_BLOCK_COUNT = 2 * EPOCH_BLOCK_COUNT + 1
TAIL_BLOCK_COUNT = 10
TIMEOUT_S = 300
TEMPORARY_PEERS_CAPABILITY = 4
PEER_DIRECTORY = os.environ.get("CISTERN_PEER_BINARIES")


class Liar(DialedPeer):
    """Claims every slice and body that the node has announced, and supplies none."""

    records: ClassVar[list[bytes]] = []

    def __init__(self, address: str, signing_key: Ed25519PrivateKey) -> None:
        super().__init__(address, signing_key)
        index = int(address.split(".")[2])
        self.slice_id, self.behavior = HONEST_COUNT + 1 + index, ("refuses", "ignores", "stalls")[index % 3]

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self.behavior == "stalls":
            await reader.read()
            return writer.close()
        await super().serve_connection(reader, writer)

    def encode_hello_suffix(self) -> bytes:
        return super().encode_hello_suffix()[:-1] + encode_varints(TEMPORARY_PEERS_CAPABILITY)

    def handle_announcement(self) -> None:
        own = self.node_announcement
        self.send_control(Announcement(own.tip, self.slice_id, own.slice_epochs, own.raw_heights).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if self.behavior == "refuses":
            super().handle_request(request_id, kind, parser)

    def select_records(self, max_count: int) -> Sequence[bytes]:
        return random.sample(self.records, min(max_count, len(self.records)))


class PeerReleaseNode(Node):
    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        binary_path, *options = super().build_command(subcommand, *arguments)
        return [f"{PEER_DIRECTORY}/cistern" if PEER_DIRECTORY else binary_path, *options]


def list_addresses(second_octet: int, count: int) -> list[str]:
    return [f"127.{second_octet + index // 256}.{index % 256}.1:7410" for index in range(count)]


@use_tmpfs()
def check_deletions_end() -> Verdict:
    chain = ValidatorChain(
        validator_count=20,
        signature_count=20,
        block_interval_ms=600_000,
        body_bytes=BODY_BYTES,
        epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES,
    )
    set_min_saved_slices(chain, MIN_SAVED_SLICES)
    chain.generate_history(IMPORTED_BLOCK_COUNT + EPOCH_BLOCK_COUNT + TAIL_BLOCK_COUNT)
    peers = [(PeerReleaseNode if index % 2 else Node)(chain.genesis_path) for index in range(HONEST_COUNT - 1)]
    *_, fed_node, hidden_node = nodes = [*peers, Node(chain.genesis_path), Node(chain.genesis_path)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), range(IMPORTED_BLOCK_COUNT)))

    liar_addresses, undialable_addresses = list_addresses(66, LIAR_COUNT), list_addresses(70, UNDIALABLE_COUNT)
    sockets = [item for address in undialable_addresses for item in drop_connection_requests(address)]
    Liar.records = [start_task(start_listener(address, Liar)).result() for address in liar_addresses]
    Liar.records += [
        sign_record(Ed25519PrivateKey.generate(), address, 200 + index)
        for index, address in enumerate(undialable_addresses + list_addresses(80, DEPARTED_COUNT))
    ]
    seed_addresses = [peers[0].listen_address, peers[1].listen_address, liar_addresses[0]]
    start_nodes(nodes[:-1], seed_addresses)
    start_nodes([hidden_node], seed_addresses, "--advertise", undialable_addresses[0])
    if not wait_for_nodes(nodes, lambda status: status["coded_certificate_count"], TIMEOUT_S):
        return Verdict(False, f"some nodes have pruned no certificate in {TIMEOUT_S} s")
    log_progress("all nodes have pruned certificates;", fed_node.format_status("known_address_count"))

    fed_node.load_blocks(chain, chain.heights[IMPORTED_BLOCK_COUNT:])
    require_nodes(nodes, TIMEOUT_S, held_height=chain.heights[-1])
    if not wait_for_nodes(nodes, lambda status: status["unsaved_epoch_count"] == 0, TIMEOUT_S):
        return Verdict(False, f"some nodes have not saved the posted epoch in {TIMEOUT_S} s")
    log_progress("all nodes have saved the posted epoch")

    summaries = []
    for node in (hidden_node, fed_node):
        started_at = time.monotonic()
        result = run_drain(node, [], TIMEOUT_S)
        if result.exit_code != 0:
            return Verdict(False, f"default drain: {result}")
        summaries.append(f"drained in {time.monotonic() - started_at:.0f} s")
        node.delete_data()
    comparison = peers[0].read_blocks(chain, chain.heights)
    for item in sockets:
        item.close()
    return Verdict(comparison.is_complete(len(chain.blocks)), f"{', '.join(summaries)}; stream: {comparison}")


if __name__ == "__main__":
    run_long_check(check_deletions_end, 1500)
