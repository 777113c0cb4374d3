"""Slow clients of cached ranges keep a node's resident memory and socket buffers within `--memory-limit` (P107).

140 clients each read 32 archived blocks of 4 MiB from a volunteer at 1 MB/s. With CISTERN_CONTROL=1 it has no cache.
"""

import re
import subprocess
import time
from pathlib import Path

from harness import Chain, Node, Verdict, run_long_check, use_tmpfs
from volunteer_support import IS_CONTROL, generate_key, write_genesis

BODY_BYTES, EPOCH_BLOCK_COUNT, EPOCH_COUNT, RANGE_BLOCK_COUNT = 4 << 20, 17, 8, 32
CLIENT_COUNT = 140
CACHE_OPTIONS = () if IS_CONTROL else ("--cache-limit", "20MB")
MEMORY_LIMIT_MIB, OBSERVATION_S = 72, 50


def measure_memory_mib(node: Node) -> tuple[float, float]:
    """Returns the resident memory of `node`, and the bytes that are queued in its sockets."""
    output = subprocess.check_output(["ss", "-tmpOH"], text=True)
    lines = "\n".join(line for line in output.splitlines() if f"pid={node.process.pid}," in line)
    socket_bytes = sum(int(value) for values in re.findall(r"\(r(\d+),.*?,w(\d+),", lines) for value in values)
    resident_kib = int(Path(f"/proc/{node.process.pid}/status").read_text().partition("VmRSS:")[2].split()[0])
    return round(resident_kib / 1024, 1), round(socket_bytes / (1 << 20), 1)


@use_tmpfs()
def check_memory() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path).start_process("--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(120, manifest_epoch_count=EPOCH_COUNT)
    volunteer = Node(genesis_path, [archive.listen_address])
    volunteer.start_process("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB", *CACHE_OPTIONS)
    volunteer.require_status(60, ready=True, history_verification="manifests")

    for index in range(CLIENT_COUNT):
        height = 7 * index % (len(chain.blocks) - 1 - RANGE_BLOCK_COUNT)
        url = f"http://{volunteer.api_address}/v1/blocks?from={height}&until={height + RANGE_BLOCK_COUNT - 1}"
        subprocess.Popen(["curl", "--silent", "--limit-rate", "1M", "--output", "/dev/null", url])
    samples, deadline = [], time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        samples.append(measure_memory_mib(volunteer))
        time.sleep(0.2)
    resident_mib, socket_mib = max(samples, key=sum)
    return Verdict(
        resident_mib + socket_mib <= MEMORY_LIMIT_MIB, f"{resident_mib=}, {socket_mib=}, {MEMORY_LIMIT_MIB=}"
    )


if __name__ == "__main__":
    run_long_check(check_memory, 200)
