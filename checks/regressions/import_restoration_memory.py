"""An `import` that restores a damaged pack of headers stays within `--memory-limit` although validators have retired.

One bit of the pack's first frame header is flipped. With CISTERN_CONTROL=1 the validators never change.
"""

import hashlib
import os
import struct
import subprocess
import time
from pathlib import Path

from fork_after_one_handover import BLOCK_INTERVAL_MS, derive_keys, encode_public_keys
from harness import Node, Verdict, flip_bit, require_condition, run_long_check, use_tmpfs
from operator_support import IS_CONTROL
from rotating_support import RotatingNetwork

BLOCK_COUNT = 256 * 1000 + 1
HANDOVER_HEIGHT = BLOCK_COUNT - 100
BODY_BYTES = 64
MEMORY_LIMIT_MIB = 96
FIRST_FRAME_OFFSET = 40


def write_archive(network: RotatingNetwork, path: Path) -> None:
    keys, parent_id = derive_keys("genesis"), network.chain_id
    first_timestamp_ms = network.first_timestamp_ms - BLOCK_COUNT * BLOCK_INTERVAL_MS
    with path.open("wb") as file:
        for height in range(BLOCK_COUNT):
            body = height.to_bytes(BODY_BYTES)
            next_keys = derive_keys("next") if height == HANDOVER_HEIGHT and not IS_CONTROL else []
            header = (
                parent_id
                + struct.pack(">Q", height)
                + hashlib.sha256(body).digest()
                + struct.pack(">QIB", first_timestamp_ms + height * BLOCK_INTERVAL_MS, BODY_BYTES, len(next_keys))
                + b"".join(encode_public_keys(next_keys))
            )
            parent_id = hashlib.sha256(header).digest()
            message = b"cistern/block/v1" + network.chain_id + parent_id
            signing_keys = keys[:3] if next_keys or height % 16 == 0 else []
            entries = [struct.pack("<H", index) + key.sign(message) for index, key in enumerate(signing_keys)]
            file.write(header + struct.pack("<H", len(entries)) + b"".join(entries) + body)
            keys = next_keys or keys


def measure_import(node: Node, archive_path: Path, *, is_piped: bool = False) -> tuple[int, int, int]:
    """Returns the exit code, the peak resident memory in MiB and the duration in seconds."""
    start_time = time.monotonic()
    input_name = "-" if is_piped else archive_path
    command = node.build_command("import", "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB", input_name)
    pipe = subprocess.Popen(["cat", archive_path], stdout=subprocess.PIPE).stdout if is_piped else None
    process = subprocess.Popen(command, stdin=pipe, stderr=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    return os.waitstatus_to_exitcode(status), usage.ru_maxrss >> 10, round(time.monotonic() - start_time)


@use_tmpfs()
def check_import_restoration_memory(*, is_piped: bool = False) -> Verdict:
    network, archive_path = RotatingNetwork(), Path("archive.blocks")
    write_archive(network, archive_path)
    node = Node(network.genesis_path)
    exit_code, first_peak_mib, _ = measure_import(node, archive_path)
    require_condition(
        exit_code == 0 and first_peak_mib <= MEMORY_LIMIT_MIB, f"first import: {exit_code=}, {first_peak_mib=}"
    )
    flip_bit(node.data_directory / "headers" / "0000000000.pack", FIRST_FRAME_OFFSET)
    exit_code, peak_mib, duration_s = measure_import(node, archive_path, is_piped=is_piped)
    verify_result = node.run_verify()
    return Verdict(
        exit_code == 0 and peak_mib <= MEMORY_LIMIT_MIB and verify_result.exit_code == 0,
        f"{MEMORY_LIMIT_MIB=}, {first_peak_mib=}; restoring import: {exit_code=}, {peak_mib=}, {duration_s=}; "
        f"verify: {verify_result}",
    )


if __name__ == "__main__":
    run_long_check(check_import_restoration_memory)
