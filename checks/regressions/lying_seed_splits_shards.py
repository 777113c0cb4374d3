"""Saved certificates survive a chosen loss of 40% after replacements that had one lying seed among three.

The lying seed is nearer than the honest ones. It encodes the network's certificates as two bundles instead of one,
claims to have pruned them, and sends their shards over 64 connections from two subnets. It leaves before the loss.
With CISTERN_CONTROL=1 it makes the same claims, and sends no shard.
"""

import collections
from collections.abc import Sequence
from pathlib import Path

from durability_support import (
    ValidatorChain,
    log_progress,
    map_parallel,
    require_nodes,
    start_nodes,
    summarize_statuses,
    write_archive,
)
from harness import (
    Node,
    Verdict,
    blake3,
    import_distinct_slices,
    require_condition,
    run_archive_verify,
    run_long_check,
    use_tmpfs,
)
from mock_peer import CERTIFICATE_SHARDS, DATA_SHARD_COUNT, MockPeer, Parser, encode_varints, start_task
from shard_support import MASK_BYTES, LyingSeed, encode_entries, encode_shards
from turnover_support import LOSS_PERCENT

NODE_COUNT = 205
SEED_COUNT = 2
REPLACED_COUNT = 80
BLOCK_COUNT = 520
CERTIFIED_HEIGHTS = range(1, 43)  # 277 KB, which is more than the 256 KiB that a node leaves raw.


def request_shards(node: Node) -> list[tuple[bytes, int, bytes, list[bytes]]]:
    """Returns the height mask, index, data and Merkle path of each shard that `node` has of interval 0."""

    async def request_payload() -> bytes | int:
        peer = await MockPeer("127.65.0.1").connect(node.listen_address)
        payload = await peer.send_request(encode_varints(CERTIFICATE_SHARDS, 0, 1, 0))
        peer.close()
        return payload

    payload = start_task(request_payload()).result(30)
    require_condition(isinstance(payload, bytes), f"{node.data_directory} refused the request for shards")
    parser = Parser(payload[MASK_BYTES + 1 :])
    return [
        (
            parser.read_bytes(MASK_BYTES),
            parser.read_varint(),
            parser.read_bytes(parser.read_varint()),
            [parser.read_bytes(32) for _ in range(10)],
        )
        for _ in range(parser.read_varint())
    ]


def encode_bundle(chain: ValidatorChain, heights: range) -> list[bytes]:
    """Returns the data shards of the certificates of `heights`.

    The Merkle nodes over the recovery shards come from the first importer that draws a shard index below 128.
    """
    archive_path = write_archive(chain.encode_sparse_records(chain.heights, heights), "part.blocks")
    index = 2 * DATA_SHARD_COUNT
    while index >= 2 * DATA_SHARD_COUNT:
        node = Node(chain.genesis_path).import_archive(archive_path, 0).start_process().require_status()
        [(_, index, data, path)] = request_shards(node)
        node.delete_data()
    if index >= DATA_SHARD_COUNT:
        path[6] = blake3(data).digest()
        for depth, sibling in enumerate(path[:6]):
            path[6] = blake3(sibling + path[6] if index >> depth & 1 else path[6] + sibling).digest()
    return encode_shards(encode_entries(chain, heights), heights, path[6:])


def select_lost_holders(nodes: Sequence[Node]) -> list[Node]:
    """Returns `LOSS_PERCENT` of `nodes`, each from the then largest group with the same bundles, and no seed."""
    groups = collections.defaultdict(list)
    for node, shards in zip(nodes, map_parallel(request_shards, nodes), strict=True):
        groups[frozenset(shard[0] for shard in shards)].append(node)
    log_progress("nodes with the same bundles:", [len(group) for group in groups.values()])
    return [max(groups.values(), key=len).pop() for _ in range(len(nodes) * LOSS_PERCENT // 100)]


@use_tmpfs()
def check_lying_seed_splits_shards() -> Verdict:
    chain = ValidatorChain(
        validator_count=100, signature_count=100, block_interval_ms=600_000, body_bytes=16_384, epoch_bytes=8 << 20
    ).generate_history(BLOCK_COUNT)
    archive_path = write_archive(chain.encode_sparse_records(chain.heights, CERTIFIED_HEIGHTS))
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    chain.has_schedule = False
    import_distinct_slices(nodes, archive_path)
    seed_addresses = [node.listen_address for node in nodes[:SEED_COUNT]]
    start_nodes(nodes, seed_addresses)
    require_nodes(nodes, 120, coded_certificate_count=len(CERTIFIED_HEIGHTS))
    verify_result = run_archive_verify(chain, archive_path, seed_addresses[0])
    require_condition(verify_result.exit_code == 0, f"verify --archive: {verify_result}")
    log_progress("verify --archive exits 0, so the archive may be deleted")

    bundles = [encode_bundle(chain, CERTIFIED_HEIGHTS[offset::2]) for offset in range(2)]
    liar = LyingSeed(chain, bundles, nodes[:SEED_COUNT])
    joiners = [liar.start_joiner() for _ in range(REPLACED_COUNT)]
    require_nodes(joiners, 180, ready=True, history_verification="bodies")
    log_progress(summarize_statuses(joiners, "raw_certificate_count", "coded_certificate_count", "banned_peer_count"))
    for node in nodes[-REPLACED_COUNT:]:
        node.delete_data()
    nodes[-REPLACED_COUNT:] = joiners
    lost_nodes = select_lost_holders(nodes)
    for node in lost_nodes:
        node.delete_data()

    # A restart empties the node's cache of decoded certificates.
    reader = nodes[SEED_COUNT]
    reader.stop_process()
    reader.start_process().require_status(ready=True)
    chain.has_schedule, chain.scheduled_heights = True, CERTIFIED_HEIGHTS
    newcomer, output_path = Node(chain.genesis_path, seed_addresses), Path("output.blocks")
    newcomer.start_process("--timeout-s", 60, "--output", output_path, subcommand="rebuild")
    response = reader.send_request("GET", f"/v1/blocks/{CERTIFIED_HEIGHTS[0]}", timeout_s=60)
    exit_code = newcomer.process.wait(80)
    missing_heights = set(CERTIFIED_HEIGHTS) - set(chain.list_certified_heights(output_path.read_bytes()))
    is_read_correct = response.status_code == 200 and response.body == chain.encode_records(CERTIFIED_HEIGHTS[:1])
    return Verdict(
        is_read_correct and exit_code == 0 and not missing_heights,
        f"{NODE_COUNT - len(lost_nodes)} of {NODE_COUNT} honest nodes are up; GET: status_code={response.status_code}; "
        f"rebuild: {exit_code=}, {chain.compare_file(output_path)}, "
        f"{len(missing_heights)} of {len(CERTIFIED_HEIGHTS)} certificates are missing",
    )


if __name__ == "__main__":
    run_long_check(check_lying_seed_splits_shards, 700)
