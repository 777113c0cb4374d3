"""On a halted chain, a `rebuild` whose disk holds all history twice exits 3 for the old tip, and reports no disk fault.

Its only peer keeps 2 epochs raw, and its disk holds 4.5. With CISTERN_CONTROL=1 the disk holds 40.
"""

from pathlib import Path

from disk_support import IS_CONTROL, mount_limited_tmpfs
from harness import Chain, Node, Verdict, get_unix_time_ms, run_check, use_tmpfs, wait_for_exit

EPOCH_COUNT = 2
EPOCH_BYTES = 5 << 20
BODY_BYTES = 16_384
DISK_BYTES = 40 * EPOCH_BYTES if IS_CONTROL else 9 * EPOCH_BYTES // 2
CHAIN_AGE_MS = 86_400_000
TIMEOUT_S = 20


@use_tmpfs()
def check_reported_cause() -> Verdict:
    chain = Chain(block_interval_ms=5000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    first_timestamp_ms = get_unix_time_ms() - CHAIN_AGE_MS
    for _ in range(EPOCH_COUNT * EPOCH_BYTES // BODY_BYTES + 1):
        chain.append_block(first_timestamp_ms)
    source = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights)
    node = Node(chain.genesis_path, [source.listen_address])
    node.data_directory = mount_limited_tmpfs(Path("disk"), DISK_BYTES) / "data"
    node.start_process("--timeout-s", TIMEOUT_S, subcommand="rebuild")
    wait_for_exit(node.process, TIMEOUT_S - 5)
    is_complete = node.has_status(slice_epoch_count=EPOCH_COUNT, local_error=None)
    status = node.format_status("slice_epoch_count", "local_error")
    exit_code = wait_for_exit(node.process, 15)
    return Verdict(is_complete and exit_code == 3, f"{exit_code=}; before: {status}")


if __name__ == "__main__":
    run_check(check_reported_cause)
