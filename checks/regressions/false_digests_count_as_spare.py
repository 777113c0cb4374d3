"""`unspared_manifest_count` counts the manifests that the removal of one key can void, also with a stolen key (P57).

Keys 0 and 1 sign history, and a peer with key 2 signs false digests. Key 0 is then removed if the count is 0, as step 1
of docs/manifests.md allows. No manifest may be lost. The control has no such peer.
"""

from harness import Chain, Node, Verdict, run_check, use_tmpfs, wait_until
from mock_peer import connect_peers, start_task
from volunteer_support import IS_CONTROL, MANIFEST_TOPIC, StatementSource, generate_key, sign_statement, write_genesis

EPOCH_COUNT = 2


@use_tmpfs()
def check_spare_count() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=32 << 20)
    chain.generate_history(32 * EPOCH_COUNT + 1)
    keys = [generate_key(f"{index}.key") for index in range(4)]
    node = Node(write_genesis(chain, "keys.toml", keys[:3]))
    node.start_process("--manifest-key", "0.key", "--manifest-key", "1.key").require_status()
    node.load_blocks(chain, chain.heights).require_status(unspared_manifest_count=EPOCH_COUNT)
    if not IS_CONTROL:
        statement = sign_statement(chain, "2.key", MANIFEST_TOPIC, 0, dict.fromkeys(range(EPOCH_COUNT), bytes(32)))
        liar = StatementSource("127.66.0.1", statement, MANIFEST_TOPIC, 0, [(0, EPOCH_COUNT)])
        start_task(connect_peers([liar], node.listen_address)).result(10)
    if not wait_until(lambda: node.has_status(unspared_manifest_count=0), 10):
        return Verdict(True, node.format_status("unspared_manifest_count"))
    node.stop_process()
    write_genesis(chain, "keys.toml", keys[1:])
    node.start_process("--manifest-key", "1.key").require_status()
    is_kept = wait_until(lambda: node.has_status(manifest_epoch_count=EPOCH_COUNT), 10)
    return Verdict(is_kept, f"the count was 0; after the removal: {node.format_status('manifest_epoch_count')}")


if __name__ == "__main__":
    run_check(check_spare_count)
