"""After the key replacement of docs/manifests.md, the old signer of a small network can be retired (P13, P21, P23).

The network cannot save, so the old signer holds every epoch raw. The new key's node gets the history as `--archive`, as
the manual says, and then restarts without it. It is the old signer's successor. In the control, it gets no `--archive`.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, get_binary_path, run_long_check, use_tmpfs
from maintenance_support import run_drain
from operator_support import run_command
from volunteer_support import IS_CONTROL, generate_key, write_genesis

EPOCH_COUNT = 3
DRAIN_TIMEOUT_S = 90


@use_tmpfs()
def check_drain(joiner_count: int = 0) -> Verdict:
    """`joiner_count` further nodes join while the archive runs."""
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=16 << 20)
    chain.generate_history(16 * EPOCH_COUNT + 1)
    old_key, new_key = generate_key("old.key"), generate_key("new.key")
    genesis_path = write_genesis(chain, "keys.toml", [old_key, new_key])
    genesis_path.write_text(genesis_path.read_text() + "threshold = 1\n")
    old_signer = Node(genesis_path).start_process("--manifest-key", "old.key").require_status()
    old_signer.load_blocks(chain, chain.heights).require_status(manifest_epoch_count=EPOCH_COUNT)

    arguments = () if IS_CONTROL else ("--archive", chain.write_records(Path("archive.blocks"), chain.heights))
    new_signer = Node(genesis_path, [old_signer.listen_address]).start_process("--manifest-key", "new.key", *arguments)
    old_signer.require_status(60, unspared_manifest_count=0)
    for _ in range(joiner_count):
        joiner = Node(genesis_path, [new_signer.listen_address]).start_process()
        joiner.require_status(60, ready=True, slice_epoch_count=EPOCH_COUNT)

    write_genesis(chain, "keys.toml", [new_key])
    old_signer.stop_process()
    new_signer.stop_process()
    old_signer.start_process().require_status()
    new_signer.start_process("--manifest-key", "new.key")
    new_signer.require_status(ready=True, connected_peer_count=1 + joiner_count)
    run_command([get_binary_path(), "coverage", "--audit", "--api", new_signer.api_address])

    result = run_drain(old_signer, [new_signer], DRAIN_TIMEOUT_S)
    status = new_signer.format_status("unsaved_epoch_count", "coverage_verdict", "tail_alarm", "local_error")
    return Verdict(result.exit_code == 0, f"drain: {result}; successor: {status}")


if __name__ == "__main__":
    run_long_check(check_drain)
