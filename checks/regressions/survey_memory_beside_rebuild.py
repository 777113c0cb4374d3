"""Searches for shards of certificates must stay within `--memory-limit` while epochs fill the decode budget.

The node's output is paused, and a client reads a block without a certificate. A third of the peers claim coded
certificates of that interval and of later ones, and answer with shards of 255 KiB, or 1 KiB in the control.
"""

import asyncio
import contextlib
import os
import subprocess
import time
from pathlib import Path

from harness import (
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    require_condition,
    run_long_check,
    start_network,
    use_tmpfs,
)
from mock_peer import (
    CERTIFICATE_INDEX,
    CertificateClaimant,
    Parser,
    encode_bytes,
    encode_varints,
    read_memory_bytes,
    start_task,
)
from stream_support import UnevenChain
from survey_memory import MERKLE_PATH_BYTES, SHARD_BYTES

NODE_COUNT = 124
LIAR_COUNT = 60
MEMORY_LIMIT_BYTES = 64 << 20
BODY_BYTES = 4096
EPOCH_BLOCK_COUNT = 3072
READ_INTERVAL = 26
CLAIMED_INTERVALS = (READ_INTERVAL, 30, 32, 34)
OBSERVATION_S = 60


class IntervalClaimant(CertificateClaimant):
    sent_count = 0

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind != CERTIFICATE_INDEX:
            return super().handle_request(request_id, kind, parser)
        intervals = range(parser.read_varint(), min(parser.read_varint(), max(CLAIMED_INTERVALS) + 1))
        claims = [(255 << 20, False, True) if index in CLAIMED_INTERVALS else (0, False, False) for index in intervals]
        return self.send_data(request_id, b"".join(encode_varints(*claim) for claim in claims))


async def send_shards(source_ip: str, node_address: str, deadline: float) -> None:
    prefix = (1 << 200).to_bytes(32, "little") + encode_varints(0) + encode_bytes(os.urandom(SHARD_BYTES))
    while time.monotonic() < deadline:
        peer = IntervalClaimant(source_ip)
        peer.shard = prefix + os.urandom(MERKLE_PATH_BYTES)
        with contextlib.suppress(TimeoutError, OSError):
            await peer.connect(node_address)
            await asyncio.wait_for(peer.surveyed.wait(), 10)
            IntervalClaimant.sent_count += 1
            await asyncio.sleep(2)
        if peer.is_open:
            peer.close()


@use_tmpfs()
def check_survey_memory() -> Verdict:
    chain = UnevenChain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_blocks(3 * EPOCH_BLOCK_COUNT, lambda height: height % 64 == 0)
    *holders, node = nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes, chain.write_records(Path("archive"), chain.heights))
    node.seed_addresses = start_network(holders)
    # A node asks only for the shards of an interval that lacks a scheduled certificate.
    chain.scheduled_heights = {*chain.heights[::64], *(interval * 256 + 1 for interval in CLAIMED_INTERVALS)}
    node.start_process("--memory-limit", MEMORY_LIMIT_BYTES, "--output", "-", stdout=subprocess.PIPE)
    node.require_status(60, is_output_blocked=True)
    initial_bytes, deadline = read_memory_bytes(node), time.monotonic() + OBSERVATION_S
    for index in range(LIAR_COUNT):
        start_task(send_shards(f"127.66.{index}.1", node.listen_address, deadline))
    while time.monotonic() < deadline:
        time.sleep(1)
        node.send_request("GET", f"/v1/blocks/{READ_INTERVAL * 256 + 1}", timeout_s=30)
    require_condition(IntervalClaimant.sent_count, "the node requested no shard")
    peak_bytes = read_memory_bytes(node)
    return Verdict(
        peak_bytes <= MEMORY_LIMIT_BYTES,
        f"peak resident memory went from {initial_bytes >> 20} to {peak_bytes >> 20} MiB with a limit of "
        f"{MEMORY_LIMIT_BYTES >> 20} MiB; sent_count={IntervalClaimant.sent_count}",
    )


if __name__ == "__main__":
    run_long_check(check_survey_memory)
