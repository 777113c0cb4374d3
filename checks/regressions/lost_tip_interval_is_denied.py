"""A rebuild does not exit 0 without the certificates of the tip's interval that its only holder reports as lost.

A bit of the holder's `headers/tip` is flipped, and a peer that then leaves restores the headers without their optional
certificates. With CISTERN_CONTROL=1, a certificate file of an earlier interval is deleted instead.
"""

from pathlib import Path

from fault_support import IS_CONTROL, load_sparse_blocks
from harness import (
    Chain,
    Node,
    Verdict,
    count_missing_certificates,
    flip_bit,
    list_files,
    omit_schedules,
    require_condition,
    run_check,
)

BLOCK_COUNT = 500


def check_lost_tip_interval() -> Verdict:
    chain = Chain(body_bytes=4000).generate_history(BLOCK_COUNT)
    holder = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights)
    require_condition(holder.stop_process() == 0, "the holder did not stop cleanly")
    peer = load_sparse_blocks(Node(chain.genesis_path).start_process().require_status(), chain, chain.heights)
    if IS_CONTROL:
        list_files(holder.data_directory, "*.certificates")[0].unlink()
    else:
        tip_path = holder.data_directory / "headers" / "tip"
        flip_bit(tip_path, tip_path.stat().st_size // 2)
    holder.seed_addresses = [peer.listen_address]
    holder.start_process().require_status(header_height=chain.heights[-1], held_height=chain.heights[-1])
    peer.stop_process()
    local_error = holder.get_status()["local_error"]
    require_condition(local_error, "the holder reports no loss")

    output_path = Path("chain.blocks")
    result = Node(chain.genesis_path, [holder.listen_address]).run_rebuild("--output", output_path, timeout_s=45)
    missing_count = count_missing_certificates(chain, output_path.read_bytes())
    return Verdict(
        missing_count == 0 or result.exit_code != 0, f"exit_code={result.exit_code}, {missing_count=}, {local_error=}"
    )


if __name__ == "__main__":
    omit_schedules()
    run_check(check_lost_tip_interval)
