"""A stream must deliver the durable blocks of a node whose disk is full, and must not hang.

A follower has 600 durable blocks and 100 whose headers it has not synced yet. Then its disk fills.
With CISTERN_CONTROL=1, the disk is not filled.
"""

import io
import subprocess
from pathlib import Path

from disk_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs
from harness import Chain, Node, Verdict, run_check

DURABLE_COUNT = 600
BLOCK_COUNT = 700
CURL_TIMEOUT_CODE = 28


def check_stream() -> Verdict:
    chain = Chain(body_bytes=16_000).generate_history(BLOCK_COUNT)
    volume = mount_limited_tmpfs(Path("volume"), 64 << 20)
    source = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(DURABLE_COUNT))
    follower = Node(chain.genesis_path, [source.listen_address])
    follower.data_directory = volume / "data"
    follower.start_process().require_status(held_height=DURABLE_COUNT - 1).stop_process()
    follower.start_process().require_status()
    source.load_blocks(chain, range(DURABLE_COUNT, BLOCK_COUNT))
    follower.require_status(held_height=BLOCK_COUNT - 1, ready=True)
    if not IS_CONTROL:
        fill_file_system(volume)
    command = ["curl", "--silent", "--max-time", "40", f"http://{follower.api_address}/v1/blocks?from=0"]
    result = subprocess.run(command, capture_output=True, check=False)
    comparison = chain.compare_stream(io.BytesIO(result.stdout))
    return Verdict(
        result.returncode != CURL_TIMEOUT_CODE and comparison.is_complete(DURABLE_COUNT),
        f"curl exit_code={result.returncode}, {comparison}, {follower.format_status('local_error')}",
    )


if __name__ == "__main__":
    run_check(check_stream)
