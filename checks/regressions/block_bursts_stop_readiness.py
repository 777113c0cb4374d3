"""A node whose two other seeds are switched off becomes ready on a chain whose blocks arrive in bursts.

All clocks are correct. Every 8 block intervals, the ledger posts its new blocks to the live seed, one in each request,
so the tip is always recent. With CISTERN_CONTROL=1 it posts each block at once.
"""

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, get_unix_time_ms, run_check, run_tool, start_source_node, wait_until

BLOCK_INTERVAL_MS = 1000
BURST_BLOCK_COUNT = 1 if IS_CONTROL else 8
RETIRED_SEED_HOSTS = ("127.9.0.1", "127.9.1.1")
READY_TIMEOUT_S = 60


def check_readiness() -> Verdict:
    rule = f"ip daddr {{ {', '.join(RETIRED_SEED_HOSTS)} }} drop"
    run_tool("nft", f"table ip retired {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
    chain = Chain(block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=2000).generate_history(100)
    seed = start_source_node(chain)
    node = Node(chain.genesis_path, [seed.listen_address, *(f"{host}:7410" for host in RETIRED_SEED_HOSTS)])
    node.start_process()

    def post_due_blocks_and_check_readiness() -> bool:
        if get_unix_time_ms() >= chain.blocks[-1].timestamp_ms + BURST_BLOCK_COUNT * BLOCK_INTERVAL_MS:
            for _ in range(BURST_BLOCK_COUNT):
                chain.append_block()
                seed.load_blocks(chain, chain.heights[-1:])
        return node.has_status(ready=True)

    is_ready = wait_until(post_due_blocks_and_check_readiness, READY_TIMEOUT_S)
    status = node.format_status("ready", "delivered_height", "not_ready_reason")
    return Verdict(is_ready, f"tip_height={chain.heights[-1]}; seed: {seed.format_status('ready')}; node: {status}")


if __name__ == "__main__":
    run_check(check_readiness)
