"""Peers that have left do not keep a node unready whose clock and whose connected and drawn peers are all correct.

A node has drawn 20 correct peers. One connection at a time, 21 subnets announce a later time and leave. With
CISTERN_CONTROL=1, they announce the true time.
"""

import asyncio
import time

from byzantine_support import CapablePeer
from durability_support import require_nodes, start_nodes
from harness import Chain, Node, Verdict, get_unix_time_ms, run_long_check, use_tmpfs
from mock_peer import IS_CONTROL, Announcement, start_task

HONEST_COUNT, DEPARTED_COUNT = 20, 21
SETTLE_S, OBSERVATION_S = 40, 20


class FastPeer(CapablePeer):
    def handle_announcement(self) -> None:
        clock_unix_ms = get_unix_time_ms() + (0 if IS_CONTROL else 86_400_000)
        self.send_control(Announcement(self.node_announcement.tip, clock_unix_ms=clock_unix_ms).encode())


async def visit_node(address: str) -> None:
    for index in range(DEPARTED_COUNT):
        peer = await FastPeer(f"127.230.{100 + index}.1").connect(address)
        await asyncio.sleep(0.4)
        peer.close()


@use_tmpfs()
def check_readiness() -> Verdict:
    chain = Chain(body_bytes=2000).generate_history(20)
    peers = [Node(chain.genesis_path) for _ in range(HONEST_COUNT)]
    addresses = [peer.listen_address for peer in peers]
    start_nodes(peers, addresses[:3])
    peers[0].load_blocks(chain, chain.heights)
    require_nodes(peers, 40, ready=True)
    node = Node(chain.genesis_path, addresses[:3]).start_process().require_status(ready=True)
    time.sleep(5)
    start_task(visit_node(node.listen_address)).result()
    time.sleep(SETTLE_S)
    unready_count = 0
    for _ in range(OBSERVATION_S):
        unready_count += not node.get_status()["ready"]
        time.sleep(1)
    status = node.format_status("not_ready_reason", "connected_peer_count", "outbound_peer_count")
    return Verdict(not unready_count, f"not ready in {unready_count} of {OBSERVATION_S} samples; {status}")


if __name__ == "__main__":
    run_long_check(check_readiness)
