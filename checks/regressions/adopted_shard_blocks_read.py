"""A node that has adopted a shard from one host still returns the block on its own disk after that host has left.

The host has a valid certificate that no node was given. It sends the 64 shards of a bundle of that certificate, over
two connections at a time, and leaves. With CISTERN_CONTROL=1 it makes the same claim, and sends no shard.
The shards must arrive within one survey of 10 s, so the script needs cores of its own.
"""

import time
from collections.abc import Sequence

from durability_support import ValidatorChain, require_nodes
from harness import Node, Verdict, require_condition, run_check, start_network, wait_until
from mock_peer import (
    DATA_SHARD_COUNT,
    IS_CONTROL,
    ShardSender,
    encode_bytes,
    encode_data_shards,
    encode_varints,
    generate_fixed_history,
    start_task,
)

NODE_COUNT = 8
BLOCK_COUNT = 300
READ_HEIGHT = 1
# The Merkle nodes over the 960 Reed-Solomon recovery shards of the bundle of `READ_HEIGHT`.
UPPER_PATH = [
    bytes.fromhex("aae29eee3582db83b30bf8221c11da7d72658f8fee1f409c353e01737b83a88b"),
    bytes.fromhex("98b2b333fde39d5f447e29cb36056e517dfce67b2010e0ea0048f8dcca48df9e"),
    bytes.fromhex("8ecc8e4deaf26c5a3a87250358c3d35517ffbfb7e58841cc9a0dc6d52e9d436c"),
    bytes.fromhex("cb83259950f22ac9d849bed6b82d7b675d5ffb34a78a667a01ff450e88c1bff4"),
]


def start_sparse_network() -> tuple[ValidatorChain, list[Node]]:
    """Starts nodes that hold every block raw, and only the certificates of the checkpoints and of the tip."""
    chain = ValidatorChain(block_interval_ms=600_000, body_bytes=16_384)
    generate_fixed_history(chain, BLOCK_COUNT)
    # With a schedule, a node that lacks no certificate asks for no shard.
    chain.has_schedule = False
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    start_network(nodes)
    response = nodes[0].send_request("POST", "/v1/blocks", chain.encode_sparse_records(chain.heights, ()))
    require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    require_nodes(nodes, 30, ready=True, held_height=BLOCK_COUNT - 1)
    return chain, nodes


def send_bundle(chain: ValidatorChain, height: int, upper_path: Sequence[bytes], nodes: Sequence[Node]) -> None:
    """Sends the shards of the certificate of `height` to each of `nodes` from one host, and disconnects."""
    bundle = (encode_varints(1, height) + encode_bytes(chain.blocks[height].certificate)).ljust(256, b"\0")
    shards = [None] if IS_CONTROL else encode_data_shards(bundle, height, upper_path)
    for node in nodes:
        sending = start_task(ShardSender("127.66.0.1", shards).send_shards(node.listen_address, DATA_SHARD_COUNT))
        # A node need not ask for the shards.
        if wait_until(sending.done, 10):
            sending.result()
        sending.cancel()
    chain.has_schedule, chain.scheduled_heights = True, ()
    time.sleep(2)


def check_adopted_shard_blocks_read() -> Verdict:
    chain, nodes = start_sparse_network()
    node = nodes[-1]
    send_bundle(chain, READ_HEIGHT, UPPER_PATH, [node])
    # A restart empties the node's cache of decoded certificates.
    node.stop_process()
    node.start_process().require_status(ready=True)
    responses = [node.send_request("GET", f"/v1/blocks/{READ_HEIGHT}", timeout_s=50) for _ in range(2)]
    return Verdict(
        responses[-1].status_code == 200 and responses[-1].body.endswith(chain.get_body(READ_HEIGHT)),
        f"two reads of height {READ_HEIGHT}: status_codes={[response.status_code for response in responses]}; "
        f"{node.format_status('held_height', 'coded_certificate_count', 'connected_peer_count', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_adopted_shard_blocks_read)
