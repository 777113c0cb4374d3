"""Readers pay for what they read, on a pruned network of 450 nodes of which a third lie, with the default epochs.

`get --proof` and ranges of 20 blocks download at most 4 times their bytes, and skewed reads with `--cache-limit`
at most 3 times the distinct blocks. Every body is compared with a rebuild. Requires `nft`, about 8 cores and 9 GB.
"""

import json
import random
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from durability_support import log_progress, map_parallel
from harness import (
    HEADER,
    SIGNATURE_ENTRY_BYTES,
    Testnet,
    Verdict,
    blake3,
    get_binary_path,
    run_long_check,
    run_tool,
    use_tmpfs,
)
from operator_support import start_scenario

SCENARIO = """
timeout_s = 450
group = [
    { name = "honest", count = 300, state = "stored", rtt_ms = 40, memory_limit = "256 MiB" },
    { name = "poisoner", count = 50, state = "stored", behaviors = [{ kind = "corrupt" }] },
    { name = "withholder", count = 50, state = "stored", behaviors = [{ kind = "withhold" }] },
    { name = "staller", count = 50, state = "stored", behaviors = [{ kind = "stall" }] },
]
[ledger]
history_bytes = "1100 MB"
block_bytes = "2 MB"
live_block_bytes = "1 KB"
block_interval_ms = 5000
"""
BLOCK_BYTES = 2_000_000
HISTORY_BLOCK_COUNT = 540
RANGE_BLOCK_COUNT = 20
SKEWED_READ_COUNT = 3000
ZIPF_EXPONENT = 0.9
TESTNET_PEER_PORT = 17600


def hash_records(stream: bytes) -> list[bytes]:
    """Returns the hash of each record's body."""
    hashes, offset = [], 0
    while offset < len(stream):
        header = stream[offset : offset + HEADER.size]
        signature_count = int.from_bytes(stream[offset + HEADER.size : offset + HEADER.size + 2], "little")
        body_offset = offset + HEADER.size + 2 + signature_count * SIGNATURE_ENTRY_BYTES
        offset = body_offset + HEADER.unpack(header)[2]
        hashes.append(blake3(stream[body_offset:offset]).digest())
    return hashes


def count_client_bytes() -> int:
    """Returns the bytes of all packets from the network's nodes to a command that has no address of its own."""
    output = subprocess.check_output(["nft", "--json", "list", "counter", "ip", "costs", "client"])
    return int(json.loads(output)["nftables"][1]["counter"]["bytes"])


def check_get(testnet: Testnet, expected_hashes: list[bytes], generator: random.Random) -> Iterator[str]:
    run_tool(
        "nft",
        "add table ip costs; add counter ip costs client;"
        "add chain ip costs input { type filter hook input priority 0; };"
        f"add rule ip costs input ip daddr 127.0.0.1 tcp sport {TESTNET_PEER_PORT} counter name client",
    )
    genesis_arguments = ["--genesis", str(testnet.genesis_path)]
    for height in generator.sample(range(HISTORY_BLOCK_COUNT), 8):
        start_bytes, start_time = count_client_bytes(), time.monotonic()
        command = [get_binary_path(), "get", str(height), "--proof", *genesis_arguments, "--peer", testnet.seed_address]
        proof = subprocess.check_output(command, stderr=subprocess.DEVNULL)
        ratio = (count_client_bytes() - start_bytes) / BLOCK_BYTES
        log_progress(f"get {height}: {ratio:.2f} times its bytes in {time.monotonic() - start_time:.1f} s")
        command = [get_binary_path(), "verify-proof", *genesis_arguments, "--height", str(height), "--body", "-"]
        if blake3(subprocess.check_output(command, input=proof)).digest() != expected_hashes[height]:
            yield f"get {height} has a wrong body"
        if ratio > 4:
            yield f"get {height} downloaded {ratio:.2f} times its bytes"


def check_ranges(testnet: Testnet, expected_hashes: list[bytes], generator: random.Random) -> Iterator[str]:
    for start in generator.sample(range(HISTORY_BLOCK_COUNT - RANGE_BLOCK_COUNT), 4):
        node = testnet.create_node().start_process("--role", "reader").require_status(60, ready=True)
        start_bytes, start_time = node.get_status()["downloaded_bytes"], time.monotonic()
        body = node.send_request("GET", f"/v1/blocks?from={start}&until={start + RANGE_BLOCK_COUNT - 1}", None, 90).body
        ratio = (node.get_status()["downloaded_bytes"] - start_bytes) / (RANGE_BLOCK_COUNT * BLOCK_BYTES)
        log_progress(f"range from {start}: {ratio:.2f} times its bytes in {time.monotonic() - start_time:.1f} s")
        if hash_records(body) != expected_hashes[start : start + RANGE_BLOCK_COUNT] or ratio > 4:
            yield f"the range from {start} has {len(body)} bytes, and downloaded {ratio:.2f} times the expected ones"
        node.delete_data()


def check_skewed_reads(testnet: Testnet, expected_hashes: list[bytes], generator: random.Random) -> Iterator[str]:
    node = testnet.create_node().start_process("--role", "reader", "--cache-limit", "2GB", "--memory-limit", "512MiB")
    start_bytes, start_time = node.require_status(60, ready=True).get_status()["downloaded_bytes"], time.monotonic()
    ranked_heights = generator.sample(range(HISTORY_BLOCK_COUNT), HISTORY_BLOCK_COUNT)
    weights = [rank**-ZIPF_EXPONENT for rank in range(1, HISTORY_BLOCK_COUNT + 1)]
    heights = generator.choices(ranked_heights, weights, k=SKEWED_READ_COUNT)

    def read_block(height: int) -> bool:
        response = node.send_request("GET", f"/v1/blocks/{height}", timeout_s=90)
        return response.status_code == 200 and hash_records(response.body) == [expected_hashes[height]]

    failed_count = map_parallel(read_block, heights).count(False)
    ratio = (node.get_status()["downloaded_bytes"] - start_bytes) / (len(set(heights)) * BLOCK_BYTES)
    log_progress(f"{len(set(heights))} distinct blocks: {ratio:.2f} times in {time.monotonic() - start_time:.1f} s")
    if failed_count or ratio > 3:
        yield f"{failed_count} skewed reads failed, and all downloaded {ratio:.2f} times the distinct blocks"


@use_tmpfs()
def check_reader_costs() -> Verdict:
    testnet, output_path = start_scenario(SCENARIO, 180), Path("history.blocks")
    node = testnet.create_node()
    result = node.run_rebuild("--output", output_path, "--until-height", HISTORY_BLOCK_COUNT - 1, timeout_s=200)
    if result.exit_code != 0:
        return Verdict(False, f"rebuild: {result}")
    expected_hashes, generator = hash_records(output_path.read_bytes()), random.Random()
    output_path.unlink()
    checks = (check_get, check_ranges, check_skewed_reads)
    errors = [error for check in checks for error in check(testnet, expected_hashes, generator)]
    return Verdict(not errors, "; ".join(errors) or "all reads are correct, and within their bounds")


if __name__ == "__main__":
    run_long_check(check_reader_costs, 450)
