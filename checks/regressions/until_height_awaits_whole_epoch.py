"""`rebuild --until-height` exits 0 once that height is delivered, also if later blocks of its epoch are unavailable.

The disk of the only source fills during a POST, so it has the headers that seal epoch 1, and lacks its last bodies.
With CISTERN_CONTROL=1, that disk does not fill.
"""

from pathlib import Path

from disk_support import IS_CONTROL, fill_file_system, mount_limited_tmpfs
from harness import Chain, Node, Verdict, run_check

DISK_BYTES = 50 << 20
# Holds the buffered request of 100 blocks, and about 20 of its bodies.
FREE_BYTES = 2 << 20
UNTIL_HEIGHT = 699


def check_until_height() -> Verdict:
    chain = Chain(body_bytes=16_384, epoch_bytes=6 << 20).generate_history(800)
    disk_path = mount_limited_tmpfs(Path("disk"), DISK_BYTES)
    source = Node(chain.genesis_path)
    source.data_directory = disk_path / "data"
    source.start_process().require_status().load_blocks(chain, range(UNTIL_HEIGHT + 1))
    source.require_status(slice_epoch_count=1)
    if not IS_CONTROL:
        (disk_path / "padding").write_bytes(bytes(FREE_BYTES))
        fill_file_system(disk_path)
        (disk_path / "padding").unlink()
    source.post_blocks(chain, chain.heights[UNTIL_HEIGHT + 1 :])
    source.require_status(header_height=chain.heights[-1])

    output_path = Path("output.blocks")
    node = Node(chain.genesis_path, [source.listen_address])
    result = node.run_rebuild("--until-height", UNTIL_HEIGHT, "--output", output_path, timeout_s=20)
    comparison = chain.compare_file(output_path)
    return Verdict(result.exit_code == 0 and comparison.is_complete(UNTIL_HEIGHT + 1), f"{comparison}, {result}")


if __name__ == "__main__":
    run_check(check_until_height)
