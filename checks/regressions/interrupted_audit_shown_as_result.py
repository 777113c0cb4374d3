"""`cistern coverage --audit` does not exit 0 with the counts of an earlier audit.

An audit finds 265 holders, and 40% of them stop. A client then streams history from the observer while the command
waits for its audit. With CISTERN_CONTROL=1 there is no stream.
"""

import json
import subprocess
import time
from pathlib import Path

from durability_support import IS_CONTROL, log_progress
from harness import (
    Chain,
    Node,
    Verdict,
    get_binary_path,
    import_distinct_slices,
    require_condition,
    run_long_check,
    start_network,
    use_tmpfs,
)

NODE_COUNT = 265
REMAINING_NODE_COUNT = 159
EPOCH_BLOCK_COUNT = 160


def start_audit_command(node: Node) -> subprocess.Popen[bytes]:
    command = [get_binary_path(), "coverage", "--api", node.api_address, "--audit", "--json"]
    return subprocess.Popen(command, stdout=subprocess.PIPE)


@use_tmpfs()
def check_interrupted_audit() -> Verdict:
    chain = Chain(body_bytes=32_768, epoch_bytes=5 << 20).generate_history(EPOCH_BLOCK_COUNT + 10)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, archive_path)
    seed_addresses = start_network(nodes)
    observer = Node(chain.genesis_path, seed_addresses).import_archive(archive_path, 1000).start_process()
    observer.require_status(120, saved_height=EPOCH_BLOCK_COUNT - 1, is_auditing=False)
    report = json.loads(start_audit_command(observer).communicate()[0])
    require_condition(report["coverage_alarm"] is None, f"the first audit raised an alarm: {report}")
    log_progress(f"the first audit found live_slice_count={report['live_slice_count']}")

    for node in nodes[REMAINING_NODE_COUNT:]:
        node.kill_process()
    time.sleep(5)
    process = start_audit_command(observer)
    observer.require_status(is_auditing=True)
    if not IS_CONTROL:
        time.sleep(1)
        comparison = observer.read_blocks(chain, range(EPOCH_BLOCK_COUNT))
        require_condition(comparison.is_complete(EPOCH_BLOCK_COUNT), f"the stream failed: {comparison}")
    output = process.communicate()[0]
    if process.returncode != 0:
        return Verdict(process.returncode > 0, f"exit_code={process.returncode}")
    report = json.loads(output)
    return Verdict(
        # The count includes the observer's own slice.
        report["live_slice_count"] <= REMAINING_NODE_COUNT + 1,
        f"with {REMAINING_NODE_COUNT} holders up, coverage --audit exits 0 with "
        + ", ".join(f"{name}={report[name]!r}" for name in ("live_slice_count", "coverage_margin", "coverage_alarm")),
    )


if __name__ == "__main__":
    run_long_check(check_interrupted_audit, 400)
