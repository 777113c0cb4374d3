"""Reads of a healthy node raise no `local_error`, which names only a fault of its host (P19, P80).

Four clients stream overlapping ranges of an archived epoch from a volunteer, and close each after a few MB. With
CISTERN_CONTROL=1 one client reads that epoch whole, again and again.
"""

import contextlib
import http.client
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Chain, Node, Verdict, run_check, use_tmpfs
from volunteer_support import IS_CONTROL, generate_key, write_genesis

BODY_BYTES, EPOCH_BLOCK_COUNT, MAX_READ_BYTES = 100_000, 480, 8_000_000
CLIENT_COUNT, LOAD_TIME_S = 1 if IS_CONTROL else 4, 30


def repeat_reads(node: Node, deadline: float) -> None:
    while time.monotonic() < deadline:
        height = 0 if IS_CONTROL else random.randrange(EPOCH_BLOCK_COUNT // 2)
        with contextlib.closing(http.client.HTTPConnection(node.api_host, node.api_port, timeout=30)) as connection:
            connection.request("GET", f"/v1/blocks?from={height}&until={EPOCH_BLOCK_COUNT - 1}")
            connection.getresponse().read(None if IS_CONTROL else random.randrange(MAX_READ_BYTES))


@use_tmpfs()
def check_status() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path).start_process("--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(60, manifest_epoch_count=1)
    volunteer = Node(genesis_path, [archive.listen_address]).start_process().require_status(60, ready=True)

    deadline, samples = time.monotonic() + LOAD_TIME_S, []
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        futures = [pool.submit(repeat_reads, volunteer, deadline) for _ in range(CLIENT_COUNT)]
        while time.monotonic() < deadline:
            samples.append(volunteer.get_status().get("local_error"))
            time.sleep(0.2)
        for future in futures:
            future.result()
    errors = [error for error in samples if error]
    return Verdict(not errors, f"{len(errors)} of {len(samples)} statuses have a local_error: {errors[:1]}")


if __name__ == "__main__":
    run_check(check_status)
