"""A reader that is killed reports no lost bodies, since its disk has no damage.

Each reader streams history to a client while its first periodic sync runs, 60 s after its start. It is then killed and
restarted. With CISTERN_CONTROL=1 it gets SIGTERM instead. The race needs a disk whose `fsync` takes time.
"""

import http.client
import time

from durability_support import IS_CONTROL, map_parallel
from harness import Chain, Node, Verdict, require_condition, run_check, start_source_node

BODY_BYTES = 64 << 10
EPOCH_BYTES = 6 << 20
EPOCH_COUNT = 80
READER_COUNT = 3
SYNC_INTERVAL_S = 60
STREAM_DURATION_S = 4


def run_reader(reader: Node) -> str | None:
    """Returns the `local_error` of `reader` after the restart."""
    reader.start_process("--role", "reader").require_status()
    stream_start_time = time.monotonic() + SYNC_INTERVAL_S - 1
    reader.require_status(ready=True)
    time.sleep(stream_start_time - time.monotonic())
    connection = http.client.HTTPConnection(reader.api_host, reader.api_port, timeout=30)
    connection.request("GET", "/v1/blocks?from=0")
    response = connection.getresponse()
    for epoch in range(EPOCH_COUNT):
        require_condition(len(response.read(EPOCH_BYTES)) == EPOCH_BYTES, f"the stream ended in epoch {epoch}")
        time.sleep(max(0, stream_start_time + STREAM_DURATION_S * epoch / EPOCH_COUNT - time.monotonic()))
    connection.close()
    require_condition(reader.has_status(local_error=None), reader.format_status("local_error"))
    if IS_CONTROL:
        reader.stop_process()
    reader.kill_process()
    reader.start_process("--role", "reader").require_status(ready=True)
    time.sleep(15)
    return reader.get_status()["local_error"]


def check_readers() -> Verdict:
    chain = Chain(body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    source = start_source_node(chain.generate_history(EPOCH_COUNT * EPOCH_BYTES // BODY_BYTES))
    readers = [Node(chain.genesis_path, [source.listen_address]) for _ in range(READER_COUNT)]
    local_errors = map_parallel(run_reader, readers)
    return Verdict(not any(local_errors), f"{local_errors=}")


if __name__ == "__main__":
    run_check(check_readers)
