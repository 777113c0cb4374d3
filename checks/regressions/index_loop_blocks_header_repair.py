"""A node whose output awaits a certificate denial restores damaged headers from peers at a round trip of 100 ms.

The node starts while its seeds are down, so its `--output` waits at a block without a certificate. Its header pack is
then truncated, and the seeds return. With CISTERN_CONTROL=1, the node has no `--output`. Requires root and `cc`.
"""

import os
import time
from pathlib import Path

from delay_link_support import LOCAL_IP_ADDRESS, create_remote_host
from fault_support import IS_CONTROL, generate_sparse_history
from harness import (
    Chain,
    CustomCommandNode,
    Node,
    Verdict,
    get_binary_path,
    list_files,
    require_condition,
    run_check,
    wait_until,
)

SEED_COUNT = 2
ROUND_TRIP_MS = 100
HELD_BLOCK_COUNT = 40_001
TRUNCATED_PACK_BYTES = 4096
REPAIR_TIMEOUT_S = 20


def check_header_repair() -> Verdict:
    remote_host = create_remote_host(ROUND_TRIP_MS)
    chain = generate_sparse_history(Chain(body_bytes=64), HELD_BLOCK_COUNT + 500, 8)
    seed_addresses = [f"10.60.{index}.1:7410" for index in range(SEED_COUNT)]
    seeds = [CustomCommandNode(chain.genesis_path, listen_address=address) for address in seed_addresses]
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    for index, seed in enumerate(seeds):
        seed.import_archive(archive_path, index)
        seed.set_base_command(*remote_host.build_command(get_binary_path()))
    node = Node(chain.genesis_path, seed_addresses, listen_address=f"{LOCAL_IP_ADDRESS}:7410")
    node.import_archive(chain.write_records(archive_path, range(HELD_BLOCK_COUNT)), SEED_COUNT)

    output_arguments = () if IS_CONTROL else ("--output", "output.blocks", "--from-height", HELD_BLOCK_COUNT - 100)
    node.start_process(*output_arguments).require_status()
    time.sleep(1)
    os.truncate(list_files(node.data_directory, "*.pack")[0], TRUNCATED_PACK_BYTES)
    require_condition(wait_until(lambda: node.has_status(header_height=0), 30), "the scrub did not find the damage")
    for seed in seeds:
        seed.start_process()
    node.require_status(connected_peer_count=SEED_COUNT)

    start_time = time.monotonic()
    is_restored = wait_until(lambda: node.has_status(header_height=chain.heights[-1]), REPAIR_TIMEOUT_S)
    field_names = ("header_height", "connected_peer_count", "downloaded_bytes", "verified_bytes", "local_error")
    return Verdict(is_restored, f"after {time.monotonic() - start_time:.1f} s: {node.format_status(*field_names)}")


if __name__ == "__main__":
    run_check(check_header_repair)
