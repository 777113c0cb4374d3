"""A follower gets the bodies of a source whose round trip is longer than the block interval.

The source is the only node that the ledger posts to, and a proxy delays its connections. No node fails or lies. With
CISTERN_CONTROL=1 the round trip is shorter than the block interval.
"""

from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, wait_until
from mock_peer import start_block_producer, start_delay_proxy, start_task

BLOCK_COUNT = 200
BLOCK_INTERVAL_MS = 200
DELAY_S = 0.05 if IS_CONTROL else 0.25
TIMEOUT_S = 60


def check_body_requests() -> Verdict:
    chain = Chain(body_bytes=500, block_interval_ms=BLOCK_INTERVAL_MS).generate_history(BLOCK_COUNT)
    source = Node(chain.genesis_path)
    proxy_address = f"{source.api_host}:7400"
    start_task(start_delay_proxy(proxy_address, source.listen_address, DELAY_S)).result()
    source.start_process("--advertise", proxy_address).require_status().load_blocks(chain, chain.heights)
    start_block_producer(chain, source)

    follower = Node(chain.genesis_path, [proxy_address]).start_process("--output", Path("chain.blocks"))
    follower.require_status(connected_peer_count=1)
    is_delivered = wait_until(lambda: (follower.get_status().get("delivered_height") or 0) >= BLOCK_COUNT, TIMEOUT_S)
    return Verdict(is_delivered, follower.format_status("header_height", "held_height", "unavailable_height", "ready"))


if __name__ == "__main__":
    run_check(check_body_requests)
