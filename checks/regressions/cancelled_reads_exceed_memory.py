"""Clients that close their reads early keep resident memory within `--memory-limit` (P107).

40 clients request a cached block of 16 MB, and then a stored one, and close each connection after 50 ms. With
CISTERN_CONTROL=1 they read each response.
"""

import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Chain, Node, Verdict, require_condition, run_check, use_tmpfs
from volunteer_support import IS_CONTROL, generate_key, write_genesis

BODY_BYTES, EPOCH_BLOCK_COUNT, MEMORY_LIMIT_MIB = 16_000_000, 8, 160
CLIENT_COUNT, CLIENT_TIMEOUT_S, LOAD_TIME_S = 40, 0.05, 6


def repeat_reads(node: Node, height: int, deadline: float) -> None:
    while time.monotonic() < deadline:
        if IS_CONTROL:
            node.send_request("GET", f"/v1/blocks/{height}")
            continue
        with socket.create_connection((node.api_host, node.api_port)) as client:
            client.sendall(f"GET /v1/blocks/{height} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            time.sleep(CLIENT_TIMEOUT_S)


@use_tmpfs()
def check_memory() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path).start_process("--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(60, manifest_epoch_count=1)
    node, peaks_mib = Node(genesis_path, [archive.listen_address]), {}
    for name, height in (("cached", 1), ("stored", EPOCH_BLOCK_COUNT)):
        node.start_process("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB", "--cache-limit", "1GB").require_status(
            ready=True
        )
        require_condition(node.send_request("GET", f"/v1/blocks/{height}").status_code == 200, "the first read failed")
        deadline = time.monotonic() + LOAD_TIME_S
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            for future in [pool.submit(repeat_reads, node, height, deadline) for _ in range(CLIENT_COUNT)]:
                future.result()
        status_text = Path(f"/proc/{node.process.pid}/status").read_text()
        peaks_mib[name] = int(re.findall(r"VmHWM:\s+(\d+)", status_text)[0]) >> 10
        node.stop_process()
    return Verdict(max(peaks_mib.values()) <= MEMORY_LIMIT_MIB, f"{peaks_mib=}, {MEMORY_LIMIT_MIB=}")


if __name__ == "__main__":
    run_check(check_memory)
