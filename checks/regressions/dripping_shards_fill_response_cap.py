"""A node with a download limit returns a pruned certificate, although a third of its peers drip their shards.

Each liar has its own subnet, and sends 2.5 bytes a second. With CISTERN_CONTROL=1 the liars refuse at once.
"""

import asyncio
import time
from pathlib import Path

from durability_support import IS_CONTROL, map_parallel, start_nodes, summarize_statuses, wait_for_nodes
from harness import Chain, Node, Verdict, import_distinct_slices, require_condition, run_long_check, use_tmpfs
from liar_support import send_dripping_response
from mock_peer import CERTIFICATE_SHARDS, Announcement, MockPeer, Parser, connect_peers, retain_task, start_task

NODE_COUNT = 230
LIAR_COUNT = 110
BLOCK_COUNT = 2600
MAX_UNPRUNED_BYTES = 256 << 10
MAX_SHARD_FILE_BYTES = 8000
READ_COUNT = 3


class ShardDripper(MockPeer):
    """Drips its first response to a survey, and leaves later ones unanswered."""

    is_dripping = False

    def handle_announcement(self) -> None:
        self.send_control(Announcement(self.node_announcement.tip).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind != CERTIFICATE_SHARDS or IS_CONTROL:
            self.send_refusal(request_id)
        elif not self.is_dripping:
            self.is_dripping = True
            retain_task(asyncio.create_task(send_dripping_response(self, request_id, bytes(2000))))


def list_pruned_intervals(node: Node) -> list[int]:
    paths = sorted(node.data_directory.rglob("*.certificates"))[:-1]
    return [int(path.stem) for path in paths if path.stat().st_size < MAX_SHARD_FILE_BYTES]


def read_beside_liars(chain: Chain, reader: Node) -> tuple[bool, str]:
    """Returns whether a read of a pruned certificate was correct, and its description."""
    liars = [ShardDripper(f"127.66.{index}.1") for index in range(LIAR_COUNT)]
    start_task(connect_peers(liars, reader.listen_address)).result(60)
    time.sleep(3)
    height, start_time = list_pruned_intervals(reader)[0] * 256 + 5, time.monotonic()
    response = reader.send_request("GET", f"/v1/blocks/{height}", timeout_s=90)
    description = f"status_code={response.status_code} after {time.monotonic() - start_time:.0f} s"
    return response.body == chain.encode_records([height]), description


@use_tmpfs()
def check_dripping_shards_fill_response_cap() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=2048, epoch_bytes=5 << 20).generate_history(BLOCK_COUNT)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    seed_addresses, readers = [node.listen_address for node in nodes[:3]], nodes[-READ_COUNT:]
    start_nodes(nodes, seed_addresses)
    has_pruned = wait_for_nodes(nodes, lambda status: status["unsaved_certificate_bytes"] <= MAX_UNPRUNED_BYTES, 150)
    require_condition(has_pruned, f"{summarize_statuses(nodes, 'unsaved_certificate_bytes')}")
    for reader in readers:
        reader.stop_process()
    start_nodes(readers, seed_addresses, "--download-limit", "250kbit/s")
    # The dials and the audit after a start use the link.
    time.sleep(30)
    results = map_parallel(lambda reader: read_beside_liars(chain, reader), readers)
    return Verdict(all(result[0] for result in results), "; ".join(result[1] for result in results))


if __name__ == "__main__":
    run_long_check(check_dripping_shards_fill_response_cap, 480)
