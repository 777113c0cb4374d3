"""A read returns a pruned certificate that half of the connected peers hold raw, also while new nodes join.

Half of 130 nodes prune the certificates of an epoch. The others have the default `--min-saved-slices`, which stands in
for nodes that have not pruned yet. The ledger then posts one late certificate, so those replace their shards of its
interval, and 20 nodes leave. Neither bundle has 64 shards now. A pruned node is read while a new node connects to it
every 5 s. With CISTERN_CONTROL=1 no new node connects.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from client_support import IS_CONTROL, VariableChain
from harness import (
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    require_condition,
    run_long_check,
    use_tmpfs,
    wait_until,
)

NODE_COUNT = 130
DEPARTED_COUNT = 20
MIN_SAVED_SLICES = 110
MIN_PRUNED_COUNT = 62
BODY_BYTES = 2048
BLOCK_COUNT = 3800
EPOCH_BYTES = 7_600_000
LATE_HEIGHT = 600
READ_HEIGHT = 700
JOIN_INTERVAL_S = 5


def start_partly_pruned_network(chain: VariableChain) -> list[Node]:
    """Returns the nodes, of which those with an even index have pruned the certificates of the first intervals."""
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    disable_raw_imports()
    import_distinct_slices(nodes, chain.write_records(Path("archive"), chain.heights))
    for index, node in enumerate(nodes):
        node.seed_addresses = [seed.listen_address for seed in nodes[:3]]
        node.start_process(*(() if index % 2 else ("--min-saved-slices", MIN_SAVED_SLICES)))

    def count_pruned_nodes() -> int:
        time.sleep(2)
        counts = [node.get_status().get("coded_certificate_count", 0) for node in nodes[::2]]
        return sum(count > READ_HEIGHT for count in counts)

    require_condition(wait_until(lambda: count_pruned_nodes() >= MIN_PRUNED_COUNT, 150), "too few nodes pruned")
    return nodes


def post_late_certificate(chain: VariableChain, nodes: list[Node]) -> None:
    """Waits until each of `nodes` stores the certificate of `LATE_HEIGHT`."""
    raw_counts = [node.get_status()["raw_certificate_count"] for node in nodes]
    chain.blocks[LATE_HEIGHT].certificate = chain.sign_block(chain.blocks[LATE_HEIGHT])
    chain.post_records(nodes[1], range(LATE_HEIGHT, LATE_HEIGHT + 1))
    for node, raw_count in zip(nodes, raw_counts, strict=True):
        node.require_status(60, raw_certificate_count=raw_count + 1)


def check_read_beside_joiners() -> Verdict:
    with use_tmpfs():
        chain = VariableChain(
            block_interval_ms=600_000, max_block_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES, validator_count=2
        )
        chain.has_schedule = False
        start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
        for height in range(BLOCK_COUNT):
            chain.append_block(BODY_BYTES, start_time_ms, is_certified=height != LATE_HEIGHT)
        nodes = start_partly_pruned_network(chain)
        post_late_certificate(chain, nodes)
        for node in nodes[-DEPARTED_COUNT:]:
            node.kill_process()
        reader = nodes[4]
        reader.stop_process()  # The restart empties its cache of decoded certificates.
        reader.start_process("--min-saved-slices", MIN_SAVED_SLICES).require_status(ready=True)

        start_time, joiner_count = time.monotonic(), 0
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(reader.send_request, "GET", f"/v1/blocks/{READ_HEIGHT}", timeout_s=100)
            while not future.done() and not IS_CONTROL:
                joiner = Node(chain.genesis_path, [reader.listen_address]).start_process()
                wait([future], JOIN_INTERVAL_S)
                joiner.stop_process()
                joiner_count += 1
            response = future.result()
        return Verdict(
            response.body == chain.encode_records([READ_HEIGHT]),
            f"the read of height {READ_HEIGHT} had status {response.status_code} after "
            f"{time.monotonic() - start_time:.0f} s, {joiner_count=}, {reader.format_status('connected_peer_count')}",
        )


if __name__ == "__main__":
    run_long_check(check_read_beside_joiners, 480)
