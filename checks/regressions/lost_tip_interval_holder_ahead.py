"""Like `lost_tip_interval_on_live_chain`, but the holder has lost only one certificate and is always some blocks ahead.

The rebuild reaches it through a proxy whose round trip takes six block intervals. With CISTERN_CONTROL=1, nothing is
lost, and the rebuild must succeed.
"""

from pathlib import Path

from fault_support import IS_CONTROL, load_sparse_blocks
from harness import (
    Chain,
    Node,
    Verdict,
    count_missing_certificates,
    flip_bit,
    omit_schedules,
    require_condition,
    run_check,
)
from mock_peer import start_block_producer, start_delay_proxy, start_task

# Height 257 has the only optional certificate between the checkpoint and the tip.
BLOCK_COUNT = 259
BLOCK_INTERVAL_MS = 100
DELAY_S = 0.3


def check_holder_ahead() -> Verdict:
    chain = Chain(body_bytes=1000, block_interval_ms=BLOCK_INTERVAL_MS).generate_history(BLOCK_COUNT)
    holder = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights)
    require_condition(holder.stop_process() == 0, "the holder did not stop cleanly")
    peer = load_sparse_blocks(Node(chain.genesis_path).start_process().require_status(), chain, chain.heights)
    if not IS_CONTROL:
        tip_path = holder.data_directory / "headers" / "tip"
        flip_bit(tip_path, tip_path.stat().st_size // 2)
    proxy_address = f"{holder.api_host}:7400"
    start_task(start_delay_proxy(proxy_address, holder.listen_address, DELAY_S)).result()
    holder.seed_addresses = [peer.listen_address]
    holder.start_process("--advertise", proxy_address)
    holder.require_status(header_height=chain.heights[-1], held_height=chain.heights[-1])
    peer.stop_process()
    local_error = holder.get_status()["local_error"]
    require_condition(IS_CONTROL or local_error, "the holder reports no loss")

    start_block_producer(chain, holder, 1 + IS_CONTROL)
    output_path = Path("chain.blocks")
    arguments = ("--output", output_path, "--until-height", BLOCK_COUNT + 10)
    result = Node(chain.genesis_path, [proxy_address]).run_rebuild(*arguments, timeout_s=40)
    missing_count = count_missing_certificates(chain, output_path.read_bytes())
    is_complete = result.exit_code == 0 and missing_count == 0
    return Verdict(
        is_complete or (not IS_CONTROL and result.exit_code != 0),
        f"exit_code={result.exit_code}, {missing_count=}, {local_error=}",
    )


if __name__ == "__main__":
    omit_schedules()
    run_check(check_holder_ahead)
