"""A stream of coded history from a node on a full disk delivers its blocks or is aborted, and does not hang.

With `NODE_COUNT` slices the decoder keeps a few droplets in its scratch file. With CISTERN_CONTROL=1, the disk is not
filled.
"""

import io
import time
from pathlib import Path

from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    import_distinct_slices,
    run_long_check,
    start_network,
    use_tmpfs,
)
from recovery_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs

NODE_COUNT = 105
BLOCK_COUNT = 800
# Exceeds the 60 s after which a block without progress is reported unavailable.
READ_TIMEOUT_S = 90


def check_stream_on_full_disk() -> Verdict:
    with use_tmpfs():
        chain = Chain(body_bytes=16_000, epoch_bytes=6 << 20).generate_history(BLOCK_COUNT)
        nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
        reader, volume = nodes[-1], mount_limited_tmpfs(Path("volume"), 40 << 20)
        reader.data_directory = volume / "data"
        disable_raw_imports()
        import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
        start_network(nodes)
        reader.require_status(ready=True)
        time.sleep(10)
        if not IS_CONTROL:
            fill_file_system(volume)
        response = reader.send_request("GET", "/v1/blocks?from=0", timeout_s=READ_TIMEOUT_S)
        comparison = chain.compare_stream(io.BytesIO(response.body))
        return Verdict(
            response.error != "TimeoutError",
            f"HTTP {response.status_code}, error={response.error}, {comparison}; "
            f"{reader.format_status('ready', 'unavailable_height', 'local_error')}",
        )


if __name__ == "__main__":
    run_long_check(check_stream_on_full_disk)
