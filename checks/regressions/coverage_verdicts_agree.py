"""With 280 nodes on 240 slice ids, `verify --archive`, `verify --network`, `census` and every node's audit agree.

The 40 duplicates raise the required slices from 200 to exactly 240. Once a node with a unique id has stopped, all
verdicts change.
"""

import collections
import json
import time
from collections.abc import Iterator
from pathlib import Path

from durability_support import get_statuses, log_progress, map_parallel, require_nodes, start_nodes
from harness import Chain, Node, Verdict, get_binary_path, run_long_check, use_tmpfs
from operator_support import run_command

NODE_COUNT = 280
SLICE_ID_COUNT = 240
MAX_AUDIT_COUNT = 3


def run_audit(node: Node) -> None:
    run_command([get_binary_path(), "coverage", "--api", node.api_address, "--audit"], 130)


def compare_verdicts(chain: Chain, nodes: list[Node], slice_count: int, verdict: str) -> Iterator[str]:
    network_arguments = ["--genesis", str(chain.genesis_path), "--peer", nodes[0].listen_address]
    start_time = time.monotonic()
    census = run_command([get_binary_path(), "census", "--json", *network_arguments]).output
    totals = json.loads(census[census.index("{") :])
    counts = (totals["holder_count"], totals["distinct_slice_count"])
    log_progress(f"census: {counts} in {time.monotonic() - start_time:.1f} s")
    if counts != (len(nodes), slice_count):
        yield f"census found (holders, ids) = {counts}, expected {(len(nodes), slice_count)}"
    for arguments in (["--archive", "archive.blocks"], ["--network"]):
        result = run_command([get_binary_path(), "verify", *network_arguments, *arguments, "--timeout-s=10"], 120)
        log_progress(arguments[0], result)
        if result.exit_code != (0 if verdict == "safe" else 3):
            yield f"verify {arguments[0]} with {slice_count} ids: {result}"
    # With no margin, one late holder makes an audit inconclusive, and the node keeps its earlier verdict.
    for _ in range(MAX_AUDIT_COUNT):
        map_parallel(run_audit, nodes, 20)
        verdicts = [status.get("coverage_verdict") for status in get_statuses(nodes)]
        log_progress(collections.Counter(verdicts))
        nodes = [node for node, actual in zip(nodes, verdicts, strict=True) if actual != verdict]
        if verdict == "safe" and "at_risk" in verdicts:
            yield f"{verdicts.count('at_risk')} nodes contradict verify"
    if nodes:
        yield f"with {slice_count} ids, {len(nodes)} nodes do not report {verdict!r} after {MAX_AUDIT_COUNT} audits"


@use_tmpfs()
def check_verdicts() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=65_536, epoch_bytes=8 << 20).generate_history(130)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    map_parallel(lambda index: nodes[index].import_archive(archive_path, index % SLICE_ID_COUNT), range(NODE_COUNT))
    start_nodes(nodes, [node.listen_address for node in nodes[:3]], "--memory-limit", "256MiB", "--repair", "false")
    require_nodes(nodes, 90, ready=True, known_address_count=NODE_COUNT - 1)
    errors = list(compare_verdicts(chain, nodes, SLICE_ID_COUNT, "safe"))
    nodes.pop(SLICE_ID_COUNT - 1).stop_process()
    errors += compare_verdicts(chain, nodes, SLICE_ID_COUNT - 1, "at_risk")
    return Verdict(not errors, "; ".join(errors) or "all verdicts are safe with 240 ids, and at risk with 239")


if __name__ == "__main__":
    run_long_check(check_verdicts, 1200)
