"""A read of one recent block on a `storage` node does not make that node download the block's whole epoch.

A full node with the same slice id offers a copy of the slice. With CISTERN_CONTROL=1 the block is not read.
`--min-saved-slices` is lowered, so that five nodes can save an epoch.
"""

from durability_support import IS_CONTROL, require_nodes
from harness import Chain, Node, Verdict, require_condition, run_check, use_tmpfs
from volunteer_support import generate_key, write_genesis

BODY_BYTES = 256 << 10
EPOCH_BLOCK_COUNT = 128
EPOCH_BYTES = EPOCH_BLOCK_COUNT * BODY_BYTES
READ_HEIGHT = 2 * EPOCH_BLOCK_COUNT + 10
PRUNING_OPTIONS = ("--min-saved-slices", 3)
MAX_DOWNLOAD_BYTES = EPOCH_BYTES // 10


def check_download() -> Verdict:
    with use_tmpfs():
        chain = Chain(body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES).generate_history(3 * EPOCH_BLOCK_COUNT)
        genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")])
        fed_node = Node(genesis_path).start_process("--slice-id", 0, "--manifest-key", "0.key")
        full_nodes = [fed_node.require_status()]
        for slice_id in range(1, 5):
            holder = Node(genesis_path, [fed_node.listen_address])
            full_nodes.append(holder.start_process("--slice-id", slice_id, *PRUNING_OPTIONS))
        require_nodes(full_nodes, 30, connected_peer_count=len(full_nodes) - 1)

        def seal_epoch(first_height: int, epoch: int) -> None:
            last_height = (epoch + 1) * EPOCH_BLOCK_COUNT - 1
            fed_node.load_blocks(chain, range(first_height, last_height))
            require_nodes(full_nodes, 30, held_height=last_height - 1)
            fed_node.load_blocks(chain, range(last_height, last_height + 1))
            require_nodes(full_nodes, 30, slice_epoch_count=epoch + 1, manifest_epoch_count=epoch + 1)

        seal_epoch(0, 0)
        seal_epoch(EPOCH_BLOCK_COUNT, 1)
        node = Node(genesis_path, [fed_node.listen_address])
        node.start_process("--role", "storage", "--slice-id", 1, *PRUNING_OPTIONS)
        node.require_status(slice_epoch_count=2, acting_role="storage")
        fed_node.load_blocks(chain, range(2 * EPOCH_BLOCK_COUNT, READ_HEIGHT + 1))
        initial_bytes = node.require_status(header_height=READ_HEIGHT).get_status()["downloaded_bytes"]
        if not IS_CONTROL:
            response = node.send_request("GET", f"/v1/blocks/{READ_HEIGHT}")
            require_condition(response.status_code == 200, f"the read returned {response}")

        # The full nodes keep the epoch raw, since so few slices could not rebuild it.
        for slice_id, holder in enumerate(full_nodes[2:], 2):
            holder.stop_process()
            holder.start_process("--slice-id", slice_id).require_status()
        seal_epoch(READ_HEIGHT + 1, 2)
        status = node.require_status(60, slice_epoch_count=3, acting_role="storage").get_status()
        download_bytes = status["downloaded_bytes"] - initial_bytes
        return Verdict(download_bytes <= MAX_DOWNLOAD_BYTES, f"{download_bytes=}, {BODY_BYTES=}, {EPOCH_BYTES=}")


if __name__ == "__main__":
    run_check(check_download)
