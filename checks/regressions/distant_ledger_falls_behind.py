"""A ledger on another host must be able to post blocks as fast as it produces them, also at the least `--memory-limit`.

It posts 6 blocks of 2 MB, which are 30 s of its chain, over an otherwise idle link with a round trip of 100 ms.
In the control the node has `--memory-limit 1GiB`.
"""

import time

from delay_link_support import LOCAL_IP_ADDRESS, create_remote_host
from harness import Chain, Node, Verdict, run_check, use_tmpfs
from network_support import IS_CONTROL

BLOCK_COUNT = 6
BLOCK_INTERVAL_S = 5
ROUND_TRIP_MS = 100


def check_post_duration() -> Verdict:
    with use_tmpfs():
        ledger_host = create_remote_host(ROUND_TRIP_MS)
        chain = Chain(body_bytes=2_000_000, block_interval_ms=1000 * BLOCK_INTERVAL_S).generate_history(BLOCK_COUNT)
        node = Node(chain.genesis_path)
        node.api_host, node.api_address = LOCAL_IP_ADDRESS, f"{LOCAL_IP_ADDRESS}:{node.api_port}"
        node.start_process("--memory-limit", "1GiB" if IS_CONTROL else "64MiB").require_status()
        start_time = time.monotonic()
        with ledger_host.enter_namespace():
            status_codes = {node.post_blocks(chain, [height]).status_code for height in chain.heights}
        seconds_per_block = (time.monotonic() - start_time) / BLOCK_COUNT
    return Verdict(
        status_codes == {200} and seconds_per_block < BLOCK_INTERVAL_S,
        f"{status_codes=}, {seconds_per_block=:.1f}, {BLOCK_INTERVAL_S=}",
    )


if __name__ == "__main__":
    run_check(check_post_duration)
