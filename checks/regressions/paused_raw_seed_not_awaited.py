"""A replacement waits for a raw holder among its seeds that pauses for 5 s as the replacement starts.

All nodes share one /24, and the other two seeds are importers. The raw holder leaves once the replacement is ready.
With CISTERN_CONTROL=1 it does not pause.
"""

import signal
import time
from pathlib import Path

from durability_support import IS_CONTROL, require_nodes, retire_node, start_nodes
from harness import Chain, Node, Verdict, import_distinct_slices, run_long_check, use_tmpfs
from liar_support import sign_manifests

EPOCH_COUNT = 4
EPOCH_BLOCK_COUNT = 256
BODY_BYTES = 65_536
UPLOAD_LIMIT = "40Mbit/s"
PAUSE_S = 5


@use_tmpfs()
def check_paused_raw_seed() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    nodes = [Node(chain.genesis_path, listen_address=f"127.9.0.{index + 1}:7410") for index in range(4)]
    raw_holder, *importers, replacement = nodes
    addresses = [node.listen_address for node in nodes]
    start_nodes([raw_holder], [], "--slice-id", 2)
    raw_holder.load_blocks(chain, chain.heights).require_status(ready=True, slice_epoch_count=EPOCH_COUNT)
    raw_holder.stop_process()
    raw_holder.start_process("--upload-limit", UPLOAD_LIMIT).require_status(ready=True)
    import_distinct_slices(importers, archive_path)
    start_nodes(importers, addresses[1:3])
    sign_manifests(chain, archive_path, importers[0])
    require_nodes(importers, 30, ready=True, manifest_epoch_count=EPOCH_COUNT)

    if not IS_CONTROL:
        raw_holder.process.send_signal(signal.SIGSTOP)
    start_nodes([replacement], addresses[:3], "--slice-id", 0)
    time.sleep(PAUSE_S)
    raw_holder.process.send_signal(signal.SIGCONT)
    status = replacement.require_status(150, ready=True).format_status("unsaved_epoch_count", "history_verification")
    retire_node(raw_holder, [replacement])

    output_path = Path("output.blocks")
    result = Node(chain.genesis_path, addresses[1:]).run_rebuild("--output", output_path, timeout_s=20)
    comparison = chain.compare_file(output_path)
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(len(chain.blocks)),
        f"the replacement was ready with {status} of {EPOCH_COUNT} epochs; rebuild: {result}, {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_paused_raw_seed, 300)
