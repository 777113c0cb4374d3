"""A dialable node advertises the address that all its connected peers observe.

The node listens on all addresses, and has dialed four honest peers. Seven subnets of one /16 connect, name another
address and leave after a second. With CISTERN_CONTROL=1, they name the true one.
"""

import asyncio
import socket
import time

from byzantine_support import CapablePeer
from durability_support import start_nodes
from harness import Chain, Node, Verdict, run_long_check, use_tmpfs
from mock_peer import IS_CONTROL, start_task

HONEST_COUNT, LIAR_COUNT = 4, 7
FALSE_IP = "127.230.200.1"
OBSERVATION_S = 60


class FalseObserver(CapablePeer):
    def encode_hello_suffix(self) -> bytes:
        suffix = super().encode_hello_suffix()
        return suffix if IS_CONTROL else suffix[:3] + socket.inet_aton(FALSE_IP) + suffix[7:]


async def visit_node(address: str) -> None:
    peers = [await FalseObserver(f"127.230.{100 + index}.1").connect(address) for index in range(LIAR_COUNT)]
    await asyncio.sleep(1)
    for peer in peers:
        peer.close()


@use_tmpfs()
def check_address() -> Verdict:
    chain = Chain(body_bytes=2000).generate_history(20)
    peers = [Node(chain.genesis_path) for _ in range(HONEST_COUNT)]
    addresses = [peer.listen_address for peer in peers]
    start_nodes(peers, addresses)
    peers[0].load_blocks(chain, chain.heights)
    node = Node(chain.genesis_path, addresses, listen_address="0.0.0.0:7400").start_process()
    node.require_status(ready=True, is_dialable=True, connected_peer_count=HONEST_COUNT)
    time.sleep(10)
    true_address = node.get_status()["advertised_address"]
    start_task(visit_node(true_address)).result()
    time.sleep(OBSERVATION_S)
    status = node.format_status("advertised_address", "is_dialable", "connected_peer_count", "outbound_peer_count")
    return Verdict(
        node.has_status(advertised_address=true_address), f"{true_address=}; after {OBSERVATION_S} s: {status}"
    )


if __name__ == "__main__":
    run_long_check(check_address)
