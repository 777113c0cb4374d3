"""After the key replacement of docs/manifests.md, a new node joins a network that keeps all history raw (P13, P51).

Three nodes, too few to save, hold every epoch raw. The only manifest key is replaced by the manual's three steps, and
the new key's node then restarts without `--archive`. A new node must become ready. In the control, the new key's node
gets no `--archive`, and signs from its raw epochs.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, run_long_check, use_tmpfs, wait_until
from volunteer_support import IS_CONTROL, generate_key, require_nodes, write_genesis

EPOCH_COUNT = 3
JOIN_TIMEOUT_S = 100


@use_tmpfs()
def check_join() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=32 << 20)
    chain.generate_history(32 * EPOCH_COUNT + 1)
    old_key, new_key = generate_key("old.key"), generate_key("new.key")
    genesis_path = write_genesis(chain, "keys.toml", [old_key])
    seed = Node(genesis_path).start_process("--manifest-key", "old.key").require_status()
    seed.load_blocks(chain, chain.heights)
    holders = [Node(genesis_path, [seed.listen_address]).start_process() for _ in range(2)]
    require_nodes([seed, *holders], 40, ready=True, unsaved_epoch_count=EPOCH_COUNT, manifest_epoch_count=EPOCH_COUNT)

    write_genesis(chain, "keys.toml", [old_key, new_key])
    genesis_path.write_text(genesis_path.read_text() + "threshold = 1\n")
    seed.stop_process()
    seed.start_process("--manifest-key", "old.key").require_status(unspared_manifest_count=EPOCH_COUNT)
    arguments = () if IS_CONTROL else ("--archive", chain.write_records(Path("archive.blocks"), chain.heights))
    signer = Node(genesis_path, [seed.listen_address]).start_process("--manifest-key", "new.key", *arguments)
    seed.require_status(60, unspared_manifest_count=0)

    write_genesis(chain, "keys.toml", [new_key])
    for node in (seed, signer, *holders):
        node.stop_process()
        node.start_process(*(("--manifest-key", "new.key") if node is signer else ()))
    require_nodes([seed, *holders], 40, ready=True, unsaved_epoch_count=EPOCH_COUNT, manifest_epoch_count=EPOCH_COUNT)

    joiner = Node(genesis_path, [seed.listen_address]).start_process()
    has_joined = wait_until(lambda: joiner.has_status(ready=True, unsaved_epoch_count=EPOCH_COUNT), JOIN_TIMEOUT_S)
    reason = (joiner.get_status().get("join_plan") or {}).get("reason")
    status = joiner.format_status("ready", "slice_epoch_count", "unsaved_epoch_count", "connected_peer_count")
    return Verdict(has_joined, f"{status}, {reason=}; signer: {signer.format_status('ready', 'unsaved_epoch_count')}")


if __name__ == "__main__":
    run_long_check(check_join)
