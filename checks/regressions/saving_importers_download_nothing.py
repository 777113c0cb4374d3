"""Importers that save their history rebuild none of it while their network starts.

The 210 nodes start in seven waves, so for over 15 s they have enough slices for a rebuild, and too few to save.
"""

import time
from pathlib import Path

from durability_support import count_nodes, require_nodes, start_nodes
from harness import Chain, Node, Verdict, import_distinct_slices, run_long_check, use_tmpfs

NODE_COUNT = 210
WAVE_NODE_COUNT = 30
WAVE_INTERVAL_S = 4
OBSERVATION_S = 40


@use_tmpfs()
def check_saving_importers_download_nothing() -> Verdict:
    chain = Chain(block_interval_ms=600_000, epoch_bytes=5 << 20).generate_history(81)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    for index in range(0, NODE_COUNT, WAVE_NODE_COUNT):
        start_nodes(nodes[index : index + WAVE_NODE_COUNT], [node.listen_address for node in nodes[:3]])
        time.sleep(WAVE_INTERVAL_S)
    time.sleep(OBSERVATION_S)
    require_nodes(nodes, 10)
    rebuild_count = sum("rebuilding an imported epoch" in node.log_path.read_text() for node in nodes)
    raw_holder_count = count_nodes(nodes, lambda status: status["unsaved_epoch_count"])
    saved_count = count_nodes(nodes, lambda status: status["saved_height"])
    return Verdict(rebuild_count == raw_holder_count == 0, f"{rebuild_count=}, {raw_holder_count=}, {saved_count=}")


if __name__ == "__main__":
    run_long_check(check_saving_importers_download_nothing, 300)
