"""A follower writes at most 3 times the bytes of 16 KiB blocks to the device, and a node that a ledger feeds 4.5 times.

Requires root and loop devices. Each block has its own POST and its own certificate. journal/write-amplification.md
says why a POST costs more.
"""

from pathlib import Path

from device_support import CountedVolume
from harness import Chain, Node, Verdict, run_check, run_tool, use_tmpfs

BODY_BYTES = 16 << 10
BLOCK_COUNT = 512
MAX_SOURCE_RATIO = 4.5
MAX_FOLLOWER_RATIO = 3


def check_written_bytes(max_source_ratio: float = MAX_SOURCE_RATIO) -> Verdict:
    with use_tmpfs():
        chain = Chain(body_bytes=BODY_BYTES).generate_history(1 + BLOCK_COUNT)
        volumes = [CountedVolume(Path(name), 1 << 30) for name in ("source", "follower")]
        source = Node(chain.genesis_path)
        follower = Node(chain.genesis_path, [source.listen_address])
        for node, volume in zip((source, follower), volumes, strict=True):
            node.data_directory = volume.mount_path / "data"
        source.start_process().require_status().load_blocks(chain, range(1))
        follower.start_process("--output", "/dev/null").require_status(held_height=0)
        initial_counters = [volume.read_counters() for volume in volumes]
        for height in chain.heights[1:]:
            source.load_blocks(chain, range(height, height + 1))
            follower.require_status(delivered_height=height)
        ratios = []
        for volume, counters in zip(volumes, initial_counters, strict=True):
            run_tool("sync", "-f", volume.mount_path)
            ratios.append(round((volume.read_counters() - counters).written_bytes / BLOCK_COUNT / BODY_BYTES, 2))
        return Verdict(ratios[0] <= max_source_ratio and ratios[1] <= MAX_FOLLOWER_RATIO, f"{ratios=}")


if __name__ == "__main__":
    run_check(check_written_bytes)
