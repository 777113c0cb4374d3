"""An audit that starts just after a seal raises no `coverage_alarm` for the new epoch, which all 270 nodes hold.

The ledger posts the block that seals epoch 1 to 20 nodes, which then audit epoch 0. A sixth of the nodes store their
slice of epoch 1 about 2 s later than the others. With CISTERN_CONTROL=1 the audits start once every node has it.
"""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from durability_support import IS_CONTROL
from fault_support import pause_nodes, resume_nodes
from harness import (
    Chain,
    Node,
    Verdict,
    import_distinct_slices,
    run_long_check,
    start_network,
    use_tmpfs,
    wait_until,
)

NODE_COUNT = 270
OBSERVER_COUNT = 20
SLOW_NODE_COUNT = 45
DELAY_S = 2
EPOCH_BLOCK_COUNT = 160
CLEAR_TIMEOUT_S = 30
FIELD_NAMES = ("saved_height", "audit_count", "live_slice_count", "coverage_margin", "coverage_alarm")


def run_audit(node: Node) -> None:
    audit_count = node.require_status(60, sealed_epoch_count=2).get_status()["audit_count"]
    node.send_request("POST", "/v1/audits?epoch=0")
    wait_until(lambda: node.get_status().get("audit_count", 0) > audit_count, 90)
    node.require_status(90, is_auditing=False)


@use_tmpfs()
def check_audit_after_seal() -> Verdict:
    chain = Chain(body_bytes=32_768, epoch_bytes=5 << 20).generate_history(2 * EPOCH_BLOCK_COUNT + 1)
    sealing_height = 2 * EPOCH_BLOCK_COUNT - 2
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), range(sealing_height)))
    start_network(nodes)
    observers = nodes[-OBSERVER_COUNT:]
    for node in observers:
        node.require_status(150, saved_height=EPOCH_BLOCK_COUNT - 1, is_auditing=False, coverage_alarm=None)

    slow_nodes = nodes[3 : 3 + SLOW_NODE_COUNT]
    pause_nodes(slow_nodes)
    threading.Timer(DELAY_S, resume_nodes, [slow_nodes]).start()
    for node in observers:
        node.load_blocks(chain, range(sealing_height, len(chain.blocks)))
    if IS_CONTROL:
        for node in nodes:
            node.require_status(90, slice_epoch_count=2)
    with ThreadPoolExecutor(OBSERVER_COUNT) as executor:
        list(executor.map(run_audit, observers))
    for node in nodes:
        node.require_status(90, slice_epoch_count=2)

    def list_alarmed_nodes() -> list[Node]:
        return [node for node in observers if not node.has_status(coverage_alarm=None)]

    wait_until(lambda: not list_alarmed_nodes(), CLEAR_TIMEOUT_S)
    alarmed_nodes = list_alarmed_nodes()
    return Verdict(
        not alarmed_nodes,
        f"all {NODE_COUNT} nodes hold both slices; {len(alarmed_nodes)} of {OBSERVER_COUNT} observers have an alarm: "
        + (alarmed_nodes or observers)[0].format_status(*FIELD_NAMES),
    )


if __name__ == "__main__":
    run_long_check(check_audit_after_seal, 500)
