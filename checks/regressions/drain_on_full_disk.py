"""P21: a node whose disk is full can be retired once the network has saved all that it holds.

Another program fills the volume of one follower in the middle of an epoch. The network seals, saves and prunes that
epoch. The follower is then drained to a named successor. With CISTERN_CONTROL=1 the space is freed first.
"""

import contextlib
from pathlib import Path

from durability_support import IS_CONTROL, log_progress, require_nodes, start_nodes
from harness import Chain, Node, Verdict, import_distinct_slices, run_long_check, run_tool, use_tmpfs
from retention_support import run_drain, set_min_saved_slices

NODE_COUNT = 115
MIN_SAVED_SLICES = 100
EPOCH_BLOCK_COUNT = 80
IMPORTED_HEIGHTS = range(EPOCH_BLOCK_COUNT + 10)
DRAIN_TIMEOUT_S = 90


@use_tmpfs()
def check_drain_on_full_disk() -> Verdict:
    chain = Chain(block_interval_ms=600_000, epoch_bytes=EPOCH_BLOCK_COUNT * 65_536)
    set_min_saved_slices(chain, MIN_SAVED_SLICES)
    chain.generate_history(2 * EPOCH_BLOCK_COUNT + 1)
    *peers, leaving_node = nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    volume = Path("volume")
    volume.mkdir()
    run_tool("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", volume)
    leaving_node.data_directory = volume / "data"
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), IMPORTED_HEIGHTS))
    leaving_node.seed_addresses = seed_addresses = [node.listen_address for node in nodes[:3]]
    start_nodes(nodes, seed_addresses)
    leaving_node.send_request("POST", "/v1/audits")
    leaving_node.require_status(90, saved_height=EPOCH_BLOCK_COUNT - 1)
    with contextlib.suppress(OSError), (volume / "filler").open("wb", buffering=0) as file:
        while file.write(bytes(4096)):
            pass
    peers[0].load_blocks(chain, chain.heights[IMPORTED_HEIGHTS.stop :])
    require_nodes(peers, 120, slice_epoch_count=2, unsaved_epoch_count=0, held_height=chain.heights[-1])
    if IS_CONTROL:
        (volume / "filler").unlink()
    result = run_drain(leaving_node, peers[:1], DRAIN_TIMEOUT_S)
    log_progress(result.output, leaving_node.format_status("local_error", "audit_count", "header_height"))
    return Verdict(result.exit_code == 0, f"drain: {result}")


if __name__ == "__main__":
    run_long_check(check_drain_on_full_disk, 400)
