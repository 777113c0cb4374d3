"""P19, P59: a restart of `node --archive` restores a damaged header from its files, which have every header.

One bit of the packed headers flips while the node is stopped. It is then started twice. The control also updates the
modification time of the archive, which invalidates the index.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, flip_bit, run_check, use_tmpfs, wait_until
from volunteer_support import IS_CONTROL

BLOCK_COUNT = 900
START_COUNT = 2


@use_tmpfs()
def check_header_repair() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=32 << 10, epoch_bytes=5 << 20).generate_history(BLOCK_COUNT)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    node = Node(chain.genesis_path).start_process("--archive", archive_path).require_status(ready=True)
    node.stop_process()
    pack_path = next(node.data_directory.glob("headers/*.pack"))
    flip_bit(pack_path, pack_path.stat().st_size // 6)
    if IS_CONTROL:
        archive_path.touch()

    for _ in range(START_COUNT):
        node.stop_process()
        node.start_process("--archive", archive_path).require_status()
        wait_until(lambda: node.get_status().get("local_error"), 5)
    volunteer = Node(chain.genesis_path, [node.listen_address]).start_process()
    has_joined = wait_until(lambda: volunteer.has_status(ready=True), 30)
    comparison = node.read_blocks(chain, chain.heights)
    status = f"archive node: {node.format_status('ready', 'local_error')}, {comparison}"
    is_correct = has_joined and comparison.is_complete(BLOCK_COUNT)
    return Verdict(is_correct, f"{status}; volunteer: {volunteer.format_status('ready', 'header_height')}")


if __name__ == "__main__":
    run_check(check_header_repair)
