"""A lost tip must cost only the blocks after the last checkpoint, also on a full disk.

With CISTERN_CONTROL=1, the disk is not filled.
"""

from pathlib import Path

from disk_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs
from harness import Chain, Node, Verdict, flip_bit, run_check

BLOCK_COUNT = 700
PACKED_COUNT = 513


def check_packed_blocks() -> Verdict:
    chain = Chain(body_bytes=16_000).generate_history(BLOCK_COUNT)
    volume = mount_limited_tmpfs(Path("volume"), 32 << 20)
    node = Node(chain.genesis_path)
    node.data_directory = volume / "data"
    node.start_process().require_status().load_blocks(chain, chain.heights).stop_process()
    flip_bit(node.data_directory / "headers" / "tip", 100)
    if not IS_CONTROL:
        fill_file_system(volume)
    node.start_process().require_status()
    status_code = node.send_request("GET", "/v1/blocks/5").status_code
    comparison = node.read_blocks(chain, range(PACKED_COUNT))
    return Verdict(
        status_code == 200 and comparison.is_complete(PACKED_COUNT),
        f"GET of block 5: {status_code}; stream of {PACKED_COUNT} blocks: {comparison}",
    )


if __name__ == "__main__":
    run_check(check_packed_blocks)
