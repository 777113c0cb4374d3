"""This release opens the data directories of each earlier release whole, and works in a network with 6f1e2f3.

Requires the binary directories of 9c8b573, 43f87ef, ddf3207 and 6f1e2f3 in CISTERN_OLD_BINARIES,
CISTERN_PREVIOUS_BINARIES, CISTERN_ROLLBACK_BINARIES and CISTERN_RELEASED_BINARIES. With CISTERN_CONTROL=1, every
command is one of this release.
"""

import os
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

from durability_support import (
    IS_CONTROL,
    ValidatorChain,
    log_progress,
    map_parallel,
    require_nodes,
    start_nodes,
    summarize_statuses,
    wait_for_nodes,
    write_archive,
)
from harness import (
    Chain,
    CustomCommandNode,
    Node,
    Verdict,
    count_missing_certificates,
    get_binary_path,
    get_unix_time_ms,
    import_distinct_slices,
    require_condition,
    run_long_check,
    use_tmpfs,
    wait_until,
)

RELEASE_VARIABLES = {
    "9c8b573": "CISTERN_OLD_BINARIES",
    "43f87ef": "CISTERN_PREVIOUS_BINARIES",
    "ddf3207": "CISTERN_ROLLBACK_BINARIES",
    "6f1e2f3": "CISTERN_RELEASED_BINARIES",
}
NODE_COUNT = 140
PRUNING_OPTIONS = ("--min-saved-slices", 130)
BATCH_CERTIFICATE_COUNT = 42  # 277 KB, which is more than the 256 KiB that a node leaves raw.
BATCH_COUNT = 4


def create_node(chain: Chain, release: str | None, seed_addresses: Sequence[str] = ()) -> CustomCommandNode:
    """Returns a node that runs `release`, or the binary under test if that is `None`."""
    path = Path(get_binary_path())
    if release and not IS_CONTROL:
        path = Path(os.environ.get(RELEASE_VARIABLES[release], ""), "cistern")
        require_condition(path.is_file(), f"set {RELEASE_VARIABLES[release]} to the binary directory of {release}")
    return CustomCommandNode(chain.genesis_path, seed_addresses).set_base_command(str(path))


def read_records(node: Node, heights: range) -> bytes:
    return node.send_request("GET", f"/v1/blocks?from={heights[0]}&until={heights[-1]}", timeout_s=45).body


def compare_records(label: str, chain: Chain, records: bytes, expected_records: bytes) -> Iterator[str]:
    """Yields an error unless `records` equal `expected_records`, which start at height 0."""
    if records != expected_records:
        missing_count = count_missing_certificates(chain, records)
        yield f"{label}: {len(records)} of {len(expected_records)} bytes, {missing_count} records lack a certificate"


def check_rebuild(label: str, chain: Chain, node: Node, expected_records: bytes) -> list[str]:
    output_path = Path(f"{node.data_directory}.blocks")
    result = node.run_rebuild("--output", output_path, timeout_s=60)
    if result.exit_code != 0:
        return [f"{label}: {result}"]
    return list(compare_records(label, chain, output_path.read_bytes(), expected_records))


def delete_nodes(nodes: Sequence[Node]) -> None:
    map_parallel(Node.delete_data, nodes)


def check_posted_directory(chain: Chain, release: str, is_killed: bool) -> Iterator[str]:
    """Posts `chain` to one node of `release`, and reads it after the upgrade and after a further restart."""
    label = f"directory of {release}, {is_killed=}"
    node = create_node(chain, release).start_process().require_status().load_blocks(chain, chain.heights)
    node.require_status(slice_epoch_count=2)
    node.kill_process() if is_killed else node.stop_process()
    expected_records = chain.encode_records(chain.heights)
    if release == "9c8b573":
        # That release drops most certificates, so the expected ones are those that it returns from a copy.
        copy = create_node(chain, release)
        shutil.copytree(node.data_directory, copy.data_directory)
        expected_records = read_records(copy.start_process().require_status(ready=True), chain.heights)
        require_condition(copy.read_blocks(chain, chain.heights).is_complete(len(chain.blocks)), f"{label}: no blocks")
        copy.delete_data()
    node.set_base_command()
    for stage in ("upgrade", "restart"):
        if (result := node.run_verify()).exit_code != 0:
            yield f"{label}: verify before the {stage}: {result}"
        node.start_process()
        if not wait_until(lambda: node.has_status(ready=True, local_error=None, held_height=chain.heights[-1]), 20):
            yield f"{label}: after the {stage}, {node.format_status('ready', 'local_error', 'held_height')}"
        yield from compare_records(f"{label}, {stage}", chain, read_records(node, chain.heights), expected_records)
        node.stop_process()
    result = node.set_base_command(*create_node(chain, release).base_command).run_verify()
    if not IS_CONTROL and (result.exit_code == 0 or "format version 3" not in str(result)):
        yield f"{label}: {release} does not refuse the migrated directory: {result}"
    node.delete_data()


def check_posted_directories() -> Iterator[str]:
    chain = Chain(block_interval_ms=600_000, body_bytes=16_384, epoch_bytes=8 << 20).generate_history(1200)
    chain.has_schedule = False
    for release in RELEASE_VARIABLES:
        for is_killed in (False, True):
            yield from check_posted_directory(chain, release, is_killed)


def check_sparse_directories() -> Iterator[str]:
    """The directories of a sparse ledger return what they hold, although the genesis file has no schedule."""
    chain = Chain(block_interval_ms=600_000, body_bytes=16_384, epoch_bytes=8 << 20)
    chain.has_schedule = False
    first_timestamp_ms = get_unix_time_ms() - 1200 * chain.block_interval_ms
    for height in range(1201):
        chain.append_block(first_timestamp_ms, is_certified=height % 8 == 0)
    for release in RELEASE_VARIABLES:
        yield from check_posted_directory(chain, release, is_killed=False)


def check_five_bundles() -> Iterator[str]:
    """Gives a network of ddf3207 five bundles of one interval, upgrades it, and reads all certificates."""
    chain = ValidatorChain(
        validator_count=100, signature_count=100, block_interval_ms=600_000, body_bytes=16_384, epoch_bytes=8 << 20
    )
    certified_heights = range(1, 2 + BATCH_COUNT * BATCH_CERTIFICATE_COUNT)
    first_timestamp_ms = get_unix_time_ms() - 519 * chain.block_interval_ms
    for height in range(520):
        chain.append_block(first_timestamp_ms, is_certified=height in (*certified_heights, 0, 256, 512, 519))
    first_batch, *late_batches = (
        certified_heights[index : index + BATCH_CERTIFICATE_COUNT]
        for index in range(0, len(certified_heights), BATCH_CERTIFICATE_COUNT)
    )
    nodes = [create_node(chain, "ddf3207") for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, write_archive(chain.encode_sparse_records(chain.heights, first_batch)))
    seed_addresses = [node.listen_address for node in nodes[:3]]
    start_nodes(nodes, seed_addresses, *PRUNING_OPTIONS)
    require_nodes(nodes, 90, coded_certificate_count=BATCH_CERTIFICATE_COUNT)
    for node, batch in zip(nodes, late_batches[:-1], strict=False):
        node.load_blocks(chain, batch)
        require_nodes(nodes, 90, coded_certificate_count=batch[-1])
        log_progress(f"all nodes have coded the certificates of {batch}")
    nodes[BATCH_COUNT].load_blocks(chain, late_batches[-1])
    # The tip has an optional certificate too.
    has_spread = wait_for_nodes(
        nodes,
        lambda status: status["raw_certificate_count"] + status["coded_certificate_count"] > len(certified_heights),
        60,
    )
    counts = summarize_statuses(nodes, "raw_certificate_count", "coded_certificate_count")
    require_condition(has_spread, f"the fifth batch did not spread: {counts}")
    log_progress("before the upgrade:", counts)

    map_parallel(Node.stop_process, nodes)
    start_nodes([node.set_base_command() for node in nodes], seed_addresses, *PRUNING_OPTIONS)
    require_nodes(nodes, 60, ready=True)
    expected_records = chain.encode_sparse_records(chain.heights, certified_heights)
    yield from compare_records("five bundles, stream", chain, read_records(nodes[-1], chain.heights), expected_records)
    yield from check_rebuild("five bundles, rebuild", chain, create_node(chain, None, seed_addresses), expected_records)
    delete_nodes(nodes)


def check_mixed_network() -> Iterator[str]:
    """Every second node runs 6f1e2f3. The others run this release on slices that the four releases imported.

    No release alone has enough slices for a rebuild.
    """
    chain = Chain(block_interval_ms=60_000, body_bytes=16_384, epoch_bytes=8 << 20)
    # The timestamps leave room for 12 further blocks, and the tip is recent enough for readiness.
    first_timestamp_ms = get_unix_time_ms() - (1100 + 11) * chain.block_interval_ms
    for _ in range(1100):
        chain.append_block(first_timestamp_ms)
    releases = list(RELEASE_VARIABLES)
    nodes = [create_node(chain, "6f1e2f3" if index % 2 else releases[index // 2 % 4]) for index in range(NODE_COUNT)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    for node in nodes[::2]:
        node.set_base_command()
    seed_addresses = [node.listen_address for node in nodes[:4]]
    start_nodes(nodes, seed_addresses)
    for node in nodes[10:22]:
        chain.append_block()
        if (response := node.post_blocks(chain, chain.heights[-1:])).status_code != 200:
            yield f"mixed network: POST to {node.base_command}: {response}"
        if not wait_for_nodes(nodes, lambda status: status["held_height"] == chain.heights[-1], 30):
            yield f"mixed network: not all follow to {chain.heights[-1]}: {summarize_statuses(nodes, 'held_height')}"
            return
    log_progress("the mixed network follows posts to both releases")
    expected_records = chain.encode_records(chain.heights)
    for release, node in ((None, nodes[0]), ("6f1e2f3", nodes[1])):
        label = f"mixed network, {release or 'this release'}"
        yield from check_rebuild(
            f"{label}, rebuild", chain, create_node(chain, release, seed_addresses), expected_records
        )
        yield from compare_records(f"{label}, stream", chain, read_records(node, chain.heights), expected_records)
    expected_fields = {"ready": True, "local_error": None, "banned_peer_count": 0}
    if not wait_for_nodes(nodes, lambda status: expected_fields.items() <= status.items(), 20):
        yield f"mixed network: {summarize_statuses(nodes, *expected_fields)}"
    delete_nodes(nodes)


@use_tmpfs()
def check_released_versions() -> Verdict:
    errors: list[str] = []
    for check in (check_posted_directories, check_sparse_directories, check_mixed_network, check_five_bundles):
        errors += check()
        log_progress(f"after {check.__name__}: {errors=}")
    return Verdict(not errors, "; ".join(errors) or "all blocks and certificates of each release are returned")


if __name__ == "__main__":
    run_long_check(check_released_versions, 600)
