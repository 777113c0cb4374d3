"""One POST of lost history restores its certificates on every node, also on those that hold a shard of them.

130 nodes prune an epoch and its certificates, and all but 6 leave. The ledger posts the history to one of those, which
is retired once the others have audited the epoch, have fetched its bodies for a read, and report `history_verified`.
With CISTERN_CONTROL=1 the others start with new data directories, and so hold no shard.
"""

import time
from pathlib import Path

from client_support import IS_CONTROL, VariableChain
from harness import (
    Node,
    Verdict,
    import_distinct_slices,
    require_condition,
    run_long_check,
    start_network,
    use_tmpfs,
    wait_until,
)

NODE_COUNT = 130
MIN_SAVED_SLICES = 110
SURVIVOR_COUNT = 6
BODY_BYTES = 2048
BLOCK_COUNT = 3800
EPOCH_BYTES = 7_600_000
READ_HEIGHT = 1000
SPREAD_TIME_S = 70


def require_checkpoint_read(node: Node, height: int) -> None:
    """Reads a block whose certificate is a part of the header chain."""
    response = node.send_request("GET", f"/v1/blocks/{height}")
    require_condition(response.status_code == 200, f"the read of height {height} returned {response}")


def wait_for_pruned_nodes(nodes: list[Node]) -> list[Node]:
    """Returns `SURVIVOR_COUNT` of `nodes` that have found the epoch saved, and have pruned all of its certificates."""

    def list_pruned_nodes() -> list[Node]:
        height = EPOCH_BYTES // BODY_BYTES
        return [node for node in nodes[:30] if node.has_status(saved_height=height, unsaved_certificate_bytes=0)]

    require_condition(wait_until(lambda: len(list_pruned_nodes()) >= SURVIVOR_COUNT, 150), "too few nodes pruned")
    return list_pruned_nodes()[:SURVIVOR_COUNT]


def check_restored_certificates() -> Verdict:
    with use_tmpfs():
        chain = VariableChain(
            block_interval_ms=600_000, max_block_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES, validator_count=2
        )
        chain.genesis_path.write_text(chain.genesis_path.read_text() + f"min_saved_slices = {MIN_SAVED_SLICES}\n")
        start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
        for _ in range(BLOCK_COUNT):
            chain.append_block(BODY_BYTES, start_time_ms)
        nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
        import_distinct_slices(nodes, chain.write_records(Path("archive"), chain.heights))
        start_network(nodes)
        source, *survivors = wait_for_pruned_nodes(nodes)
        for node in set(nodes) - {source, *survivors}:
            node.kill_process()

        chain.post_records(source, chain.heights)
        for node in survivors:
            if IS_CONTROL:
                node.delete_data()
                node.seed_addresses = [source.listen_address]
                node.start_process()
            else:
                node.send_request("POST", "/v1/audits?epoch=0")
        time.sleep(SPREAD_TIME_S)
        for node in survivors:
            print(node.format_status("saved_height", "stored_bytes", "coverage_alarm"))
            require_checkpoint_read(node, 0)
            node.require_status(60, ready=True, history_verified=True)
        certificate_bytes = [node.get_status()["unsaved_certificate_bytes"] for node in (source, *survivors)]
        source.stop_process()
        require_checkpoint_read(survivors[-1], 1024)

        response = survivors[-1].send_request("GET", f"/v1/blocks/{READ_HEIGHT}", timeout_s=70)
        return Verdict(
            response.body == chain.encode_records([READ_HEIGHT]),
            f"unsaved_certificate_bytes of the source and the other nodes: {certificate_bytes}; after the source "
            f"stopped, the read of height {READ_HEIGHT} had status {response.status_code}",
        )


if __name__ == "__main__":
    run_long_check(check_restored_certificates, 480)
