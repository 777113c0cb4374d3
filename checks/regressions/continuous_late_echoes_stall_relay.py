"""One host cannot keep a node's new blocks from its followers (P120; docs/threat-model.md).

No link is limited. One host reads each response of the fed node at once, but delays its echo replies: by 8 s for an
old body that it requests continuously on 16 connections, and for good for each new one.
The six followers must stay within 20 blocks of the tip.
With CISTERN_CONTROL=1, the host sends the same requests, and replies at once.
"""

import asyncio
import itertools
import statistics
import time
from collections.abc import Sequence

from byzantine_support import CapablePeer
from durability_support import get_statuses, require_nodes, start_nodes
from harness import Chain, Node, Verdict, run_long_check, use_tmpfs
from mock_peer import BODIES, ECHO, ECHO_REPLY, IS_CONTROL, Parser, connect_peers, encode_varints, start_task
from overload_support import Ledger

BLOCK_INTERVAL_MS = 500
FOLLOWER_COUNT = 6
LIAR_IP = "127.66.0.1"
OBSERVATION_S = 100
MAX_LAG_BLOCKS = 20


class LatePeer(CapablePeer):
    """Replies to the echo after each response `echo_delay_s` late, and to other echoes at once."""

    echo_delay_s: float = OBSERVATION_S

    def _dispatch_control(self, parser: Parser) -> None:
        fields = Parser(parser.data)
        if IS_CONTROL or fields.read_varint() != ECHO or (echo_id := fields.read_varint()) > self.next_request_id:
            return super()._dispatch_control(parser)
        reply = encode_varints(ECHO_REPLY, echo_id, int(time.monotonic() * 1000))
        asyncio.get_running_loop().call_later(self.echo_delay_s, self.send_control, reply)


class NewBodyReader(LatePeer):
    next_height = 0

    def handle_announcement(self) -> None:
        super().handle_announcement()
        end_height = self.node_announcement.raw_heights[-1][1]
        for height in range(self.next_height or end_height, end_height):
            self.send_request(encode_varints(BODIES, height, height + 1))
        self.next_height = end_height


async def read_old_body(peers: Sequence[LatePeer]) -> None:
    """The connections take turns, since a node sends no echo to its only client."""
    for peer in itertools.cycle(peers):
        peer.echo_delay_s = 8
        peer.send_request(encode_varints(BODIES, 0, 1))
        await asyncio.sleep(0.03)


@use_tmpfs()
def check_lag() -> Verdict:
    chain = Chain(block_interval_ms=BLOCK_INTERVAL_MS).generate_history(1)
    fed_node, *followers = nodes = [Node(chain.genesis_path) for _ in range(FOLLOWER_COUNT + 1)]
    start_nodes(nodes, [node.listen_address for node in followers[:3]], "--memory-limit", "256MiB")
    Ledger(chain, fed_node).start_thread()
    require_nodes(nodes, 40, ready=True)
    time.sleep(5)
    old_body_readers = [LatePeer(LIAR_IP) for _ in range(16)]
    start_task(connect_peers([NewBodyReader(LIAR_IP), *old_body_readers], fed_node.listen_address)).result()
    start_task(read_old_body(old_body_readers))
    lags = []
    for _ in range(OBSERVATION_S):
        time.sleep(1)
        heights = [status.get("delivered_height") or 0 for status in get_statuses(followers)]
        lags.append(chain.heights[-1] - statistics.median_low(heights))
    return Verdict(max(lags) <= MAX_LAG_BLOCKS, f"the median lag reached {max(lags)} blocks; every 5 s: {lags[::5]}")


if __name__ == "__main__":
    run_long_check(check_lag)
