"""P19, P88: a node fetches damaged blocks again by itself, also after its role has changed to `storage`.

A full node loses the log of its unsealed blocks, and restarts with `--role storage` beside six peers that hold them.
The control restarts it with `--role full`.
"""

import time

from harness import Chain, Node, Verdict, get_unix_time_ms, run_check, use_tmpfs, wait_until
from volunteer_support import IS_CONTROL, generate_key, write_genesis

EPOCH_BLOCK_COUNT = 32
TAIL_HEIGHTS = range(11)


@use_tmpfs()
def check_repair() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1 << 20, epoch_bytes=EPOCH_BLOCK_COUNT << 20)
    chain.append_block(get_unix_time_ms() - TAIL_HEIGHTS[-1] * chain.block_interval_ms)
    for _ in TAIL_HEIGHTS[1:]:
        chain.append_block()
    genesis_path = write_genesis(chain, "keys.toml", [generate_key("0.key")], min_saved_slices=3)
    source = Node(genesis_path).start_process("--manifest-key", "0.key", "--slice-id", 0).require_status()
    source.load_blocks(chain, TAIL_HEIGHTS)
    for slice_id in range(1, 6):
        Node(genesis_path, [source.listen_address]).start_process("--slice-id", slice_id)
    node = Node(genesis_path, [source.listen_address]).start_process("--slice-id", 1)
    node.require_status(ready=True, held_height=TAIL_HEIGHTS[-1])
    time.sleep(3)
    node.stop_process()
    next(node.data_directory.glob("raw/*.log")).unlink()

    role = "full" if IS_CONTROL else "storage"
    node.start_process("--role", role).require_status(ready=True, acting_role=role)
    is_repaired = wait_until(lambda: node.has_status(local_error=None), 60)
    return Verdict(is_repaired, node.format_status("ready", "local_error"))


if __name__ == "__main__":
    run_check(check_repair)
