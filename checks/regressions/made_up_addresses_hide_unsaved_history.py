"""Storage nodes keep unsaved history raw, although one host makes up addresses (P13, P120; journal/roles.md).

Three full nodes hold 12 unsaved epochs raw, and eight `storage` nodes have a slice of each. One host answers address
queries with made-up records. The storage nodes must act as full ones, so that the history outlasts the loss of the
three full nodes, which are 27% of the network. With CISTERN_CONTROL=1, that host is absent.
"""

import itertools
import time
from collections.abc import Sequence
from pathlib import Path

from byzantine_support import CapablePeer
from durability_support import IS_CONTROL, require_nodes, start_nodes, summarize_statuses
from harness import (
    Chain,
    Ed25519PrivateKey,
    Node,
    Verdict,
    import_distinct_slices,
    run_long_check,
    use_tmpfs,
    wait_until,
)
from liar_support import sign_record
from mock_peer import PEERING, QUERY, RECORDS, Parser, connect_peers, encode_varints, start_task
from overload_support import measure_raw_epochs

BODY_BYTES = 256 << 10
EPOCH_BLOCK_COUNT = 24
EPOCH_COUNT = 12
FULL_NODE_COUNT, STORAGE_NODE_COUNT = 3, 8
MAX_RECORD_COUNT = 250
FETCH_TIMEOUT_S = 60


class RecordSource(CapablePeer):
    """Answers each query with records of loopback addresses at which nothing listens."""

    indices = itertools.count()

    def handle_peering(self, kind: int, parser: Parser) -> None:
        if kind != QUERY:
            return super().handle_peering(kind, parser)
        records = [
            sign_record(
                Ed25519PrivateKey.generate(), f"127.{1 + index % 200}.{index // 200 % 256}.1:7410", index % 1024
            )
            for index in itertools.islice(self.indices, min(parser.read_varint(), MAX_RECORD_COUNT))
        ]
        self.send_control(encode_varints(PEERING, RECORDS, len(records)) + b"".join(records))


def connect_liar(nodes: Sequence[Node]) -> None:
    for node in () if IS_CONTROL else nodes:
        start_task(connect_peers([RecordSource("127.230.0.1")], node.listen_address)).result()


@use_tmpfs()
def check_history() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    full_nodes = [Node(chain.genesis_path) for _ in range(FULL_NODE_COUNT)]
    storage_nodes = [Node(chain.genesis_path) for _ in range(STORAGE_NODE_COUNT)]
    import_distinct_slices(storage_nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    seed_addresses = [node.listen_address for node in full_nodes]
    start_nodes(full_nodes, seed_addresses)
    start_nodes(storage_nodes, seed_addresses, "--role", "storage")
    connect_liar(storage_nodes)
    # The storage nodes meet each other before the blocks arrive. Otherwise their first peers may be the full nodes.
    time.sleep(5)
    for node in full_nodes:
        node.load_blocks(chain, chain.heights)
    require_nodes(full_nodes, 60, ready=True)

    def count_raw_epochs() -> list[int]:
        return [len(measure_raw_epochs(node).keys() - {EPOCH_COUNT}) for node in storage_nodes]

    wait_until(lambda: min(count_raw_epochs()) == EPOCH_COUNT, FETCH_TIMEOUT_S)
    time.sleep(5)
    raw_counts, statuses = count_raw_epochs(), summarize_statuses(storage_nodes, "acting_role", "ready")
    for node in full_nodes:
        node.delete_data()
    comparison = storage_nodes[0].read_blocks(chain, chain.heights)
    return Verdict(
        comparison.is_complete(len(chain.blocks)),
        f"{raw_counts=} of {EPOCH_COUNT}, {statuses}; without the full nodes: {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_history)
