"""One stolen manifest key of three does not void what a threshold has signed (P57).

Keys 0 and 1 sign two epochs. Key 0 is then stolen and its signer stopped, and key 1 is the first to sign a third epoch.
A peer with key 0 publishes three statements. The first two epochs must keep their manifests. The control omits the
second.
"""

import time

from harness import Chain, Node, Verdict, require_condition, run_check, use_tmpfs, wait_until
from mock_peer import Parser, close_peers, connect_peers, encode_varints, start_task
from volunteer_support import (
    IS_CONTROL,
    MANIFEST_TOPIC,
    STATEMENT,
    KeyPeer,
    StatementSource,
    generate_key,
    require_nodes,
    sign_statement,
    write_genesis,
)

OLD_EPOCH_COUNT = 2
MAX_GENERATION = 2**64 - 1
RECOVERY_TIMEOUT_S = 30


async def fetch_digests(node: Node, public_key: str) -> dict[int, bytes]:
    """Returns the entries of the first page of manifests that `public_key` has signed."""
    peer = await KeyPeer("127.67.0.1").connect(node.listen_address)
    request = encode_varints(STATEMENT) + bytes.fromhex(public_key) + encode_varints(MANIFEST_TOPIC, 0, 0, 0)
    response = await peer.send_request(request)
    peer.close()
    require_condition(isinstance(response, bytes), f"the statement was refused with {response}")
    parser = Parser(bytes(response)[32:])
    *_, entry_count = (parser.read_varint() for _ in range(4))
    return {parser.read_bytes(1)[0]: parser.read_bytes(32) for _ in range(entry_count)}


def publish_statement(chain: Chain, node: Node, generation: int, digests: dict[int, bytes]) -> None:
    statement = sign_statement(chain, "0.key", MANIFEST_TOPIC, generation, digests)
    ranges = [(min(digests), max(digests) + 1)] if digests else []
    liar = StatementSource(f"127.66.{len(digests)}.1", statement, MANIFEST_TOPIC, generation, ranges)
    start_task(connect_peers([liar], node.listen_address)).result(10)
    time.sleep(4)
    start_task(close_peers([liar])).result(10)


@use_tmpfs()
def check_manifests() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=32 << 20)
    chain.generate_history(32 * (OLD_EPOCH_COUNT + 1) + 1)
    keys = [generate_key(f"{index}.key") for index in range(3)]
    genesis_path = write_genesis(chain, "keys.toml", keys)
    signer = Node(genesis_path).start_process("--manifest-key", "0.key", "--manifest-key", "1.key").require_status()
    signer.load_blocks(chain, range(32 * OLD_EPOCH_COUNT + 1))
    nodes = [signer, *(Node(genesis_path, [signer.listen_address]).start_process() for _ in range(2))]
    require_nodes(nodes, 40, manifest_epoch_count=OLD_EPOCH_COUNT, unsaved_epoch_count=OLD_EPOCH_COUNT)
    signer.stop_process()
    signer.start_process("--manifest-key", "1.key").require_status().load_blocks(chain, chain.heights)
    is_signed = wait_until(lambda: f"signed the manifest of epoch {OLD_EPOCH_COUNT}" in signer.read_log(), 30)
    require_condition(is_signed, "key 1 did not sign the third epoch")
    require_nodes(nodes, 30, ready=True, connected_peer_count=2)

    digests = start_task(fetch_digests(signer, keys[1])).result(20)
    new_digest = digests.pop(OLD_EPOCH_COUNT)
    # The entries beyond the chain give this page more entries than the honest one has.
    publish_statement(chain, signer, 0, dict.fromkeys(range(OLD_EPOCH_COUNT, 2 * OLD_EPOCH_COUNT + 1), new_digest))
    if not IS_CONTROL:
        publish_statement(chain, signer, 1, digests)
    publish_statement(chain, signer, MAX_GENERATION, {})

    def count_manifests() -> list[int]:
        return [node.get_status()["manifest_epoch_count"] for node in nodes]

    is_kept = wait_until(lambda: min(count_manifests()) >= OLD_EPOCH_COUNT, RECOVERY_TIMEOUT_S)
    return Verdict(is_kept, f"manifest_epoch_counts={count_manifests()}, {signer.format_status('manifest_key_alarm')}")


if __name__ == "__main__":
    run_check(check_manifests)
