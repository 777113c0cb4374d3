"""The clients of a run: the ledger's feed, a forger, readers and monitors."""

import random
import threading
from collections import defaultdict

from .client import Client
from .commands import read_with_command
from .ledger import FORGERIES, Ledger
from .network import Network, Node
from .workers import Step

# Most requests and half of the faults go to the first nodes, so that faults interrupt requests in any network.
FOCUS_NODE_COUNT = 12
# Raw blocks that no node holds cannot be recovered, so each goes to one of the first nodes, whose disks never fail.
DURABLE_NODE_COUNT = 3
MAX_BATCH_BLOCKS = 8
# A node that is further behind must catch up from its peers: resending history would hide its loss.
MAX_RESEND_BLOCKS = 48


class Workload:
    def __init__(self, ledger: Ledger, network: Network, client: Client, next_height: int) -> None:
        self._ledger = ledger
        self._network = network
        self._client = client
        self._lock = threading.Lock()
        self.next_height = next_height
        self.max_height: int | None = None
        self.acknowledged_heights: defaultdict[Node, list[range]] = defaultdict(list)

    def get_steps(self) -> list[Step]:
        readers = [self._read_block, self._read_block, self._read_stream, self._read_stream, self._read_stream]
        return [self._feed_blocks, self._feed_blocks, self._submit_forgery, *readers, *[self._probe_node] * 3]

    def get_command_steps(self) -> list[Step]:
        """Returns the clients of the commands and requests that release 0.3.0 added."""
        return [self._read_header, self._read_with_command, self._submit_retired_forgery]

    def _draw_node(self, generator: random.Random) -> Node:
        nodes = self._network.get_running_nodes() or self._network.nodes
        return generator.choice(nodes[:FOCUS_NODE_COUNT] if generator.random() < 0.7 else nodes)

    def _draw_height(self, generator: random.Random) -> int:
        min_height = generator.choice([0, 0, max(0, self.next_height - 8)])
        return generator.randint(min_height, self.next_height + 1)

    def _get_max_height(self) -> int:
        tip_height = self._ledger.get_tip_height()
        return tip_height if self.max_height is None else min(tip_height, self.max_height)

    def _feed_blocks(self, generator: random.Random) -> None:
        first_height = self.next_height
        last_height = min(self._get_max_height(), first_height + generator.randrange(MAX_BATCH_BLOCKS))
        if first_height > last_height:
            return
        heights = range(max(0, first_height - generator.choice([0, 0, 2])), last_height + 1)
        self._submit_batch(self._draw_node(generator), heights, generator)
        durable_nodes = [node for node in self._network.get_running_nodes() if node.index < DURABLE_NODE_COUNT]
        if durable_nodes and self._submit_batch(generator.choice(durable_nodes), heights, generator):
            with self._lock:
                self.next_height = max(self.next_height, heights.stop)

    def _submit_batch(self, node: Node, heights: range, generator: random.Random) -> bool:
        """Returns whether the node has acknowledged `heights`, possibly after one 409."""
        for _ in range(2):
            stream = self._ledger.encode_stream(heights[0], heights[-1], generator)
            submission = self._client.submit_blocks(node, heights, stream)
            if submission.code == 200:
                self.acknowledged_heights[node].append(heights)
                return True
            if submission.next_height is None or not 0 < heights[0] - submission.next_height <= MAX_RESEND_BLOCKS:
                break
            heights = range(submission.next_height, heights.stop)
        return False

    def _submit_forgery(self, generator: random.Random) -> None:
        height = min(self._get_max_height(), generator.choice([self.next_height, self._draw_height(generator)]))
        forgery = generator.choice(FORGERIES)
        record = self._ledger.forge_record(height, forgery, generator)
        self._client.submit_blocks(self._draw_node(generator), range(height, height + 1), record, forgery)

    def _read_block(self, generator: random.Random) -> None:
        self._client.read_block(self._draw_node(generator), self._draw_height(generator))

    def _submit_retired_forgery(self, generator: random.Random) -> None:
        height = min(self._get_max_height(), self._draw_height(generator))
        record = self._ledger.forge_record(height, "retired_keys", generator)
        self._client.submit_blocks(self._draw_node(generator), range(height, height + 1), record, "retired_keys")

    def _read_header(self, generator: random.Random) -> None:
        self._client.read_header(self._draw_node(generator), self._draw_height(generator))

    def _read_with_command(self, generator: random.Random) -> None:
        seed_peers = [self._draw_node(generator) for _ in range(2)]
        height, has_proof = self._draw_height(generator), generator.random() < 0.5
        read_with_command(self._network.environment, self._ledger, seed_peers, height, has_proof)

    def _read_stream(self, generator: random.Random) -> None:
        from_height = self._draw_height(generator)
        until_height = generator.choice([None, *(from_height + generator.randint(0, span) for span in (4, 40, 200))])
        self._client.read_stream(self._draw_node(generator), from_height, until_height, generator.random() < 0.3)

    def _probe_node(self, generator: random.Random) -> None:
        for _ in range(4):
            node = self._draw_node(generator)
            self._client.probe_ready(node)
            self._client.probe_status(node)
