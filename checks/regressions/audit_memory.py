"""An audit of a default epoch must stay within `--memory-limit`.

The epoch has 256 MiB, and the limit is 64 MiB. In the control the epoch has 16 MiB.
"""

from pathlib import Path

from client_support import read_peak_resident_bytes
from harness import (
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    require_condition,
    run_long_check,
    start_network,
    use_tmpfs,
    wait_until,
)
from stream_support import IS_CONTROL, UnevenChain

NODE_COUNT = 124
BODY_BYTES = 256 << 10
EPOCH_BLOCK_COUNT = 64 if IS_CONTROL else 1024
MEMORY_LIMIT_BYTES = 64 << 20


def start_holders(epoch_block_count: int, epoch_count: int) -> Node:
    """Starts nodes that hold only slices, and returns one more such node, not started."""
    chain = UnevenChain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=epoch_block_count * BODY_BYTES)
    chain.generate_blocks(epoch_count * epoch_block_count)
    *holders, node = nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes, chain.write_records(Path("archive"), chain.heights))
    node.seed_addresses = start_network(holders)
    return node


def check_audit(node: Node, limit_bytes: int) -> Verdict:
    require_condition(node.send_request("POST", "/v1/audits").status_code == 200, "POST /v1/audits failed")
    has_audited = wait_until(lambda: (node.get_status().get("live_slice_count") or 0) >= NODE_COUNT // 2, 60)
    peak_bytes = read_peak_resident_bytes(node)
    return Verdict(
        has_audited and peak_bytes <= limit_bytes,
        f"{has_audited=}, peak resident memory {peak_bytes >> 20} MiB, limit {limit_bytes >> 20} MiB; "
        + node.format_status("live_slice_count", "is_output_blocked", "local_error"),
    )


@use_tmpfs()
def check_memory() -> Verdict:
    node = start_holders(EPOCH_BLOCK_COUNT, 1)
    node.start_process("--memory-limit", MEMORY_LIMIT_BYTES).require_status(60, ready=True)
    return check_audit(node, MEMORY_LIMIT_BYTES)


if __name__ == "__main__":
    run_long_check(check_memory)
