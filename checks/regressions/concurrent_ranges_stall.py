"""Concurrent reads of cached ranges on a volunteer keep progressing (P28, P68).

Eight clients with no rate limit each read 32 archived blocks of 2 MB from their own epoch, and none disconnects.
With CISTERN_CONTROL=1 they read one after another.
"""

import http.client
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Chain, Node, Verdict, require_condition, run_long_check, use_tmpfs
from volunteer_support import IS_CONTROL, generate_key, write_genesis

BODY_BYTES, EPOCH_BLOCK_COUNT, EPOCH_COUNT, RANGE_BLOCK_COUNT = 2_000_000, 34, 8, 32
MAX_PAUSE_S = 20


@use_tmpfs()
def check_ranges() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    archive = Node(genesis_path).start_process("--manifest-key", "0.key", "--archive", archive_path)
    archive.require_status(120, manifest_epoch_count=EPOCH_COUNT)
    volunteer = Node(genesis_path, [archive.listen_address])
    volunteer.start_process("--memory-limit", "256MiB", "--cache-limit", "20MB")
    volunteer.require_status(60, ready=True, history_verification="manifests")
    arrival_times = [time.monotonic()]

    def read_range(epoch: int) -> None:
        first_height = epoch * EPOCH_BLOCK_COUNT
        connection = http.client.HTTPConnection(volunteer.api_host, volunteer.api_port, timeout=100)
        connection.request("GET", f"/v1/blocks?from={first_height}&until={first_height + RANGE_BLOCK_COUNT - 1}")
        response = connection.getresponse()
        require_condition(response.status == 200, f"{response.status=}")
        while response.read(BODY_BYTES):
            arrival_times.append(time.monotonic())

    with ThreadPoolExecutor(1 if IS_CONTROL else EPOCH_COUNT) as pool:
        list(pool.map(read_range, range(EPOCH_COUNT)))
    pauses_s = [round(end - start) for start, end in itertools.pairwise(arrival_times)]
    total_s, long_pauses_s = round(arrival_times[-1] - arrival_times[0]), [pause for pause in pauses_s if pause > 3]
    return Verdict(max(pauses_s) <= MAX_PAUSE_S, f"{total_s=}, pauses of all clients at once: {long_pauses_s}")


if __name__ == "__main__":
    run_long_check(check_ranges, 400)
