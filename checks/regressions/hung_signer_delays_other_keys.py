"""With three keys, one signer may be down (P57).

The archive node has every key, as docs/starting-a-network.md says: two files, and a `--signer-command` that never
returns. The two files reach the threshold, so all manifests must be attested within four timeouts of the command. The
control's command exits with code 1 at once.
"""

import time
from pathlib import Path

from harness import Chain, Node, Verdict, run_check, use_tmpfs, wait_until
from volunteer_support import IS_CONTROL, generate_key, write_genesis

EPOCH_COUNT = 6
COMMAND_TIMEOUT_S = 30


@use_tmpfs()
def check_signing() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=32 << 20)
    chain.generate_history(32 * EPOCH_COUNT + 1)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key(f"{index}.key") for index in range(3)])
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    keys = ("--manifest-key", "0.key", "--manifest-key", "1.key")
    command, start_time = "exit 1" if IS_CONTROL else "sleep 1000", time.monotonic()
    archive = Node(genesis_path).start_process(*keys, "--signer-command", command, "--archive", archive_path)
    is_signed = wait_until(lambda: archive.has_status(manifest_epoch_count=EPOCH_COUNT), 4 * COMMAND_TIMEOUT_S + 10)
    status = archive.format_status("sealed_epoch_count", "manifest_epoch_count")
    return Verdict(is_signed, f"after {time.monotonic() - start_time:.0f} s: {status}")


if __name__ == "__main__":
    run_check(check_signing)
