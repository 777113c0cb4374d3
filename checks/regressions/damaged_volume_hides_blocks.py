"""Blocks that got a 200 before a late mount stay readable, although the volume has a damaged copy of them.

One volume has a flipped bit in a header pack, and another in a raw log. Control: the volumes are intact.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, flip_bit, list_files, run_check, run_tool

VOLUME_HEIGHTS = range(400)
RECOVERY_TIMEOUT_S = 8


def read_after_mount(chain: Chain, extension: str) -> tuple[bool, str]:
    volume, mount_point = Path(f"volume-{extension}"), Path(f"mount-{extension}")
    mount_point.mkdir()
    node = Node(chain.genesis_path)
    node.data_directory = volume / "data"
    node.start_process().require_status().load_blocks(chain, VOLUME_HEIGHTS).stop_process()
    if not IS_CONTROL:
        path = list_files(node.data_directory, f"*.{extension}")[0]
        flip_bit(path, path.stat().st_size // 2)

    node.data_directory = mount_point / "data"
    node.start_process().require_status().load_blocks(chain, chain.heights)
    run_tool("mount", "--bind", volume, mount_point)
    time.sleep(RECOVERY_TIMEOUT_S)
    comparison = node.require_status().read_blocks(chain, chain.heights)
    return comparison.is_complete(len(chain.blocks)), f"{extension}: {comparison}, {node.format_status('local_error')}"


def check_damaged_volume() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=16_384).generate_history(600)
    results = [read_after_mount(chain, extension) for extension in ("pack", "log")]
    return Verdict(all(is_correct for is_correct, _ in results), "; ".join(text for _, text in results))


if __name__ == "__main__":
    run_check(check_damaged_volume)
