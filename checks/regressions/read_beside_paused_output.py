"""A read of pruned history must complete while the node's own output is paused.

The network has 124 slices, as after a 40% loss, and the node's memory holds one epoch but not two. With
`CISTERN_CONTROL=1`, the output's consumer reads.
"""

import collections
import subprocess
from pathlib import Path

from harness import Node, Verdict, disable_raw_imports, import_distinct_slices, run_long_check, start_network, use_tmpfs
from stream_support import IS_CONTROL, UnevenChain, map_in_parallel

NODE_COUNT = 124
BODY_BYTES = 256 << 10
EPOCH_BLOCK_COUNT = 128
EPOCH_COUNT = 3
READ_TIMEOUT_S = 90


@use_tmpfs()
def check_reads() -> Verdict:
    chain = UnevenChain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_blocks(EPOCH_COUNT * EPOCH_BLOCK_COUNT)
    *holders, node = nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes, chain.write_records(Path("archive"), chain.heights))
    node.seed_addresses = start_network(holders)
    stdout = subprocess.DEVNULL if IS_CONTROL else subprocess.PIPE
    node.start_process("--memory-limit", "128MiB", "--output", "-", stdout=stdout)
    node.require_status(60, **{"ready" if IS_CONTROL else "is_output_blocked": True})

    def read_block(height: int) -> str:
        response = node.send_request("GET", f"/v1/blocks/{height}", timeout_s=READ_TIMEOUT_S)
        is_correct = response.body == chain.encode_records([height])
        return "correct" if is_correct else str(response.error or response.status_code)

    heights = chain.heights[EPOCH_BLOCK_COUNT::32]
    results = collections.Counter(map_in_parallel(read_block, heights, len(heights)))
    status = node.format_status("is_output_blocked", "connected_peer_count", "local_error")
    return Verdict(results["correct"] == len(heights), f"reads within {READ_TIMEOUT_S} s: {dict(results)}; {status}")


if __name__ == "__main__":
    run_long_check(check_reads)
