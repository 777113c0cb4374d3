"""Epochs and certificates are pruned, and `verify --archive` exits 0, among liars, routers and dead addresses.

Of 720 peers, 540 cannot be dialed, and a third of each kind lies. The 120 honest dialable ones and 20 of the undialable
ones are nodes. The others are mock peers, of which even the honest ones serve nothing. Liars claim every slice and
certificate, and then stall, refuse or corrupt. The dialable ones also list dead addresses, which drop SYNs as the
routers do. With CISTERN_CONTROL=1, there are only the nodes.
"""

import asyncio
import contextlib
import dataclasses
import functools
import os
import random
from collections.abc import Callable, Sequence

from durability_support import IS_CONTROL, count_nodes, log_progress, summarize_statuses
from harness import Ed25519PrivateKey, Node, Verdict, require_condition, run_long_check, use_tmpfs
from liar_support import DialedPeer, sign_record
from mock_peer import Announcement, Parser, encode_varints, start_task
from released_versions import check_rebuild
from saving_support import SLICE_COUNT, ArchivedNetwork
from stream_support import create_packet_filter, filter_packets, run_nft

DIALABLE_NODE_COUNT, UNDIALABLE_NODE_COUNT = 120, 20
DIALABLE_LIAR_COUNT, UNDIALABLE_LIAR_COUNT, UNDIALABLE_MOCK_COUNT = 60, 180, 520
DEAD_ADDRESS_COUNT = 200
LIES = ("stall", "refuse", "corrupt")
TEMPORARY_PEERS_CAPABILITY = 4
CLOSED_PORT = 7999


def get_address(index: int, port: int) -> str:
    return f"127.{1 + index % 200}.{index // 200}.1:{port}"


class LowPriorityNode(Node):
    """Leaves the CPU to the script's one thread, which would else answer no handshake of a mock peer in time."""

    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        return ["nice", "-n", "15", *super().build_command(subcommand, *arguments)]


class Peer(DialedPeer):
    def __init__(
        self, address: str, key: Ed25519PrivateKey, slice_id: int, lie: str | None, records: list[bytes]
    ) -> None:
        super().__init__(address, key)
        self.slice_id, self.lie, self.records, self.announcement = slice_id, lie, records, None

    def encode_hello_suffix(self) -> bytes:
        return super().encode_hello_suffix()[:-1] + encode_varints(TEMPORARY_PEERS_CAPABILITY)

    def handle_announcement(self) -> None:
        announcement = Announcement(self.node_announcement.tip, self.slice_id, is_subscribed=False)
        if self.lie:
            weight = self.node_announcement.certificate_weight
            announcement = dataclasses.replace(announcement, slice_epochs=[(0, 2)], certificate_weight=weight)
        if announcement != self.announcement:
            self.announcement = announcement
            self.send_control(announcement.encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if self.lie == "corrupt":
            self.send_data(request_id, os.urandom(256))
        elif self.lie != "stall":
            self.send_refusal(request_id)

    def select_records(self, max_count: int) -> Sequence[bytes]:
        return random.sample(self.records, min(max_count, len(self.records)))


async def serve_client(
    create_peer: Callable[[], Peer], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    await create_peer().serve_connection(reader, writer)


async def add_mock_peers(nodes: Sequence[Node]) -> int:
    """Connects each mock peer to two of `nodes`, and returns how many connections were accepted."""
    first_dead_index = DIALABLE_LIAR_COUNT + UNDIALABLE_MOCK_COUNT
    dead_indices = range(first_dead_index, first_dead_index + DEAD_ADDRESS_COUNT)
    records = [
        sign_record(Ed25519PrivateKey.generate(), get_address(index, CLOSED_PORT), index % SLICE_COUNT)
        for index in dead_indices
    ]
    connection_count = 0
    for index in range(first_dead_index):
        is_dialable = index < DIALABLE_LIAR_COUNT
        lie = LIES[index % len(LIES)] if index < DIALABLE_LIAR_COUNT + UNDIALABLE_LIAR_COUNT else None
        slice_id = (DIALABLE_NODE_COUNT + UNDIALABLE_NODE_COUNT + index) % SLICE_COUNT
        address = get_address(index, 7410 if is_dialable else CLOSED_PORT)
        create_peer = functools.partial(
            Peer, address, Ed25519PrivateKey.generate(), slice_id, lie, records if lie else []
        )
        if is_dialable:
            await asyncio.start_server(functools.partial(serve_client, create_peer), *address.split(":"))
        for node in random.sample(nodes, 2):
            with contextlib.suppress(OSError, TimeoutError, asyncio.IncompleteReadError):
                await create_peer().connect(node.listen_address)
                connection_count += 1
    return connection_count


@use_tmpfs()
def check_safe_paths() -> Verdict:
    network = ArchivedNetwork()
    chain, genesis_path = network.chain, network.genesis_path
    volunteers = [LowPriorityNode(genesis_path) for _ in range(DIALABLE_NODE_COUNT + UNDIALABLE_NODE_COUNT)]
    dialable_nodes = volunteers[:DIALABLE_NODE_COUNT]
    create_packet_filter()
    filter_packets(volunteers[DIALABLE_NODE_COUNT:], ["drop_inbound_syn"])
    run_nft(f"add rule ip faults input tcp dport {CLOSED_PORT} drop")
    network.start_volunteers(volunteers)
    if not IS_CONTROL:
        connection_count = start_task(add_mock_peers(dialable_nodes)).result(120)
        require_condition(connection_count > UNDIALABLE_MOCK_COUNT * 2, f"only {connection_count} connections")
    errors = list(network.check_pruning(volunteers[0], volunteers))
    log_progress(summarize_statuses(volunteers, "known_address_count", "banned_peer_count"))
    # The book of such a node has addresses that nobody can dial.
    live_count = DIALABLE_NODE_COUNT + DIALABLE_LIAR_COUNT + 1
    clean_count = count_nodes(volunteers, lambda status: status["known_address_count"] <= live_count)
    require_condition(IS_CONTROL or clean_count == 0, f"{clean_count} nodes may know no dead address")
    errors += network.check_release()
    newcomer = Node(genesis_path, [volunteers[0].listen_address])
    errors += check_rebuild("rebuild", chain, newcomer, chain.encode_records(chain.heights))
    return Verdict(
        not errors, "; ".join(errors) or "all nodes prune, verify --archive exits 0, and a newcomer rebuilds"
    )


if __name__ == "__main__":
    run_long_check(check_safe_paths, 900)
