"""One inbound host whose shards add no certificate delays a joiner's `history_verification` by at most about 100 s.

The host claims shards of every interval. It answers each survey, just before its timeout, with a valid bundle of that
interval's checkpoint. With CISTERN_CONTROL=1 it makes the same claims, and sends no shard.
"""

import asyncio
import time
from collections.abc import Sequence

from durability_support import CHECKPOINT_INTERVAL, require_nodes
from harness import Chain, Node, Verdict, omit_schedules, run_long_check, start_network, wait_until
from liar_support import WeightClaimant, remove_optional_certificates
from mock_peer import (
    CERTIFICATE_INDEX,
    CERTIFICATE_SHARDS,
    DATA_SHARD_COUNT,
    IS_CONTROL,
    Parser,
    connect_peers,
    encode_varints,
    start_delay_proxy,
    start_task,
)
from shard_support import CLAIMED_WEIGHT, HONEST_ROUND_TRIP_S, MASK_BYTES, encode_small_bundle

NODE_COUNT = 6
INTERVAL_COUNT = 30
RESPONSE_DELAY_S = 8
VERIFICATION_TIMEOUT_S = 160


class LateShardHolder(WeightClaimant):
    """Has one of `shards` for each interval, and sends it after `delay_s`."""

    def __init__(self, shards: Sequence[bytes], delay_s: float) -> None:
        super().__init__("127.66.0.1")
        self.shards, self.delay_s = shards, delay_s

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind == CERTIFICATE_INDEX and parser.read_varint() == 0 and parser.read_varint() > INTERVAL_COUNT:
            self.send_data(request_id, encode_varints(CLAIMED_WEIGHT, False, True) * INTERVAL_COUNT)
        elif kind == CERTIFICATE_SHARDS:
            shard_list = b"\0" if IS_CONTROL else b"\1" + self.shards[parser.read_varint()]
            response = bytes(MASK_BYTES) + b"\0" + shard_list
            asyncio.get_running_loop().call_later(self.delay_s, self.send_data, request_id, response)
        else:
            self.send_refusal(request_id)


def check_checkpoint_bundles_delay_verification() -> Verdict:
    block_count = INTERVAL_COUNT * CHECKPOINT_INTERVAL + 2
    chain = remove_optional_certificates(Chain(block_interval_ms=600_000, body_bytes=256).generate_history(block_count))
    omit_schedules()
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    start_network(nodes)
    nodes[0].load_blocks(chain, chain.heights)
    require_nodes(nodes, 40, held_height=block_count - 1)
    bundles = [encode_small_bundle(chain, [interval * CHECKPOINT_INTERVAL]) for interval in range(INTERVAL_COUNT)]
    holders = [
        LateShardHolder([bundle[index] for bundle in bundles], 0 if index else RESPONSE_DELAY_S)
        for index in range(DATA_SHARD_COUNT)
    ]

    # The delay lets the host connect before the join ends.
    seed_address = f"{nodes[0].api_host}:7400"
    start_task(start_delay_proxy(seed_address, nodes[0].listen_address, HONEST_ROUND_TRIP_S / 2)).result()
    joiner = Node(chain.genesis_path, [seed_address]).start_process()
    start_task(connect_peers(holders, joiner.listen_address)).result(20)
    joiner.require_status(ready=True)
    ready_time = time.monotonic()
    time.sleep(2)
    is_verified = wait_until(lambda: joiner.has_status(history_verification="bodies"), VERIFICATION_TIMEOUT_S)
    return Verdict(
        is_verified,
        f"{time.monotonic() - ready_time:.0f} s after readiness: "
        f"{joiner.format_status('history_verification', 'coded_certificate_count', 'banned_peer_count')}",
    )


if __name__ == "__main__":
    run_long_check(check_checkpoint_bundles_delay_verification)
