"""Directories of 0.2.0 return what they hold with no step, and the changelog's step lets newcomers rebuild.

Requires the binary directory of 6f1e2f3 in CISTERN_RELEASED_BINARIES. A dense ledger needs no step at all.
"""

import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness import (
    Chain,
    CustomCommandNode,
    Node,
    Verdict,
    get_binary_path,
    get_unix_time_ms,
    require_condition,
    run_check,
    write_released_genesis,
)

BLOCK_COUNT = 600
REMEDIES = ("[certificates]", "cistern certificate-schedule", "--allow-missing-certificates")


def find_errors(certificate_interval: int) -> Iterator[str]:
    released_path = Path(os.environ.get("CISTERN_RELEASED_BINARIES", ""), "cistern")
    require_condition(released_path.is_file(), "set CISTERN_RELEASED_BINARIES to the binary directory of 6f1e2f3")
    chain = Chain(block_interval_ms=600_000, body_bytes=40_000, epoch_bytes=8 << 20)
    first_timestamp_ms = get_unix_time_ms() - BLOCK_COUNT * chain.block_interval_ms
    for height in range(BLOCK_COUNT):
        chain.append_block(
            first_timestamp_ms, is_certified=(height + 1) % certificate_interval == 0 or height % 256 == 0
        )
    genesis_path, records = write_released_genesis(chain.genesis_path), chain.encode_records(chain.heights)
    source, follower, released_peer = nodes = [CustomCommandNode(genesis_path) for _ in range(3)]
    for node in nodes:
        node.seed_addresses = [] if node is source else [source.listen_address]
        node.set_base_command(str(released_path)).start_process("--output", f"{node.data_directory}.blocks")
    source.require_status().load_blocks(chain, chain.heights)
    for node in nodes:
        node.require_status(60, history_verified=True, delivered_height=BLOCK_COUNT - 1)

    for node in (source, follower):
        node.stop_process()
        node.set_base_command().start_process("--output", f"{node.data_directory}.blocks").require_status(ready=True)
        if node.send_request("GET", "/v1/blocks?from=0").body != records:
            yield f"{node.data_directory} does not return what it held"

    if certificate_interval > 1:
        reader = Node(genesis_path, [source.listen_address]).start_process().require_status(ready=True)
        response = reader.send_request("GET", "/v1/blocks/1", timeout_s=45)
        if response.status_code != 503 or not all(remedy in response.body.decode() for remedy in REMEDIES):
            yield f"a newcomer without the schedule returns {response.status_code}, {response.body[:300]!r}"
        command = [
            get_binary_path(),
            "certificate-schedule",
            "--genesis",
            genesis_path,
            "--data-dir",
            source.data_directory,
        ]
        genesis_path = Path("scheduled.toml")
        genesis_path.write_bytes(source.genesis_path.read_bytes() + subprocess.check_output(command))

    released_joiner = CustomCommandNode(source.genesis_path, [follower.listen_address])
    for joiner in (
        Node(genesis_path, [released_peer.listen_address]),
        released_joiner.set_base_command(str(released_path)),
    ):
        output_path = Path(f"{joiner.data_directory}.blocks")
        result = joiner.run_rebuild("--output", output_path)
        if result.exit_code != 0 or output_path.read_bytes() != records:
            yield f"rebuild of {joiner.data_directory}: {result}"


def check_upgrade() -> Verdict:
    errors = [f"interval {interval}: {error}" for interval in (1, 10) for error in find_errors(interval)]
    return Verdict(not errors, "; ".join(errors) or "both ledgers upgrade, and newcomers of both releases rebuild")


if __name__ == "__main__":
    run_check(check_upgrade)
