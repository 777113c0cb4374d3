"""A node with a slow clock is not ready 120 blocks behind, while two of its three seeds drop its packets.

The third seed has the same slow clock and the same old tip. A node with `--trust-clock`, the same two unreachable seeds
and a seed that receives new blocks must become ready. Control: all seeds are reachable.
"""

from fault_support import IS_CONTROL, build_clock_environment
from harness import Chain, Node, Verdict, get_unix_time_ms, run_check, run_tool, start_source_node, wait_until

BLOCK_INTERVAL_MS = 2000
LAG_BLOCK_COUNT = 120
OBSERVATION_S = 12


def check_unreachable_seeds(filter_action: str) -> Verdict:
    chain = Chain(block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=2000).generate_history(200)
    next_timestamp_ms = get_unix_time_ms() + BLOCK_INTERVAL_MS
    environment = build_clock_environment(-LAG_BLOCK_COUNT * BLOCK_INTERVAL_MS // 1000)
    current_seed, *unreachable_seeds = (start_source_node(chain) for _ in range(3))
    if not IS_CONTROL:
        hosts = ", ".join(seed.api_host for seed in unreachable_seeds)
        rule = f"ip daddr {{ {hosts} }} tcp dport 7410 {filter_action}"
        run_tool("nft", f"table ip partition {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
    stale_seed = Node(chain.genesis_path).start_process(environment=environment).require_status()
    stale_seed.load_blocks(chain, chain.heights[:-LAG_BLOCK_COUNT])
    slow_node, correct_node = (
        Node(chain.genesis_path, [seed.listen_address for seed in (*unreachable_seeds, reachable_seed)])
        for reachable_seed in (stale_seed, current_seed)
    )
    slow_node.start_process(environment=environment)
    correct_node.start_process("--trust-clock")
    lags = [0]

    def extend_chain_and_record_lag() -> bool:
        nonlocal next_timestamp_ms
        if get_unix_time_ms() >= next_timestamp_ms:
            chain.append_block(next_timestamp_ms)
            next_timestamp_ms += BLOCK_INTERVAL_MS
            current_seed.load_blocks(chain, chain.heights[-1:])
        if (status := slow_node.get_status()).get("ready"):
            lags.append(chain.heights[-1] - status["delivered_height"])
        return False

    wait_until(extend_chain_and_record_lag, OBSERVATION_S)
    is_ready = correct_node.has_status(ready=True)
    return Verdict(
        max(lags) <= 20 and is_ready, f"slow clock: max_lag_while_ready={max(lags)}; correct clock: {is_ready=}"
    )


if __name__ == "__main__":
    run_check(lambda: check_unreachable_seeds("drop"))
