"""A sole holder keeps a body that decays on the device while the page cache has it, or `next_height` returns to it.

Requires root and a loop device. A new mount of the file system stands for a reboot.
Control: no bit flips.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL, parse_next_height
from harness import Chain, Node, Verdict, flip_bit, require_condition, run_check, run_tool

DAMAGED_HEIGHT = 50
IMAGE_BYTES = 128 << 20
# Over two passes of the scrub of unsaved bodies.
SCRUB_DURATION_S = 35


def check_cached_damage_unrepaired() -> Verdict:
    chain = Chain(body_bytes=100_000, block_interval_ms=600_000).generate_history(101)
    image_path, mount_point = Path("image"), Path("mount")
    with image_path.open("wb") as image:
        image.truncate(IMAGE_BYTES)
    mount_point.mkdir()
    run_tool("mkfs.ext4", "-q", image_path)
    run_tool("mount", "-o", "loop", image_path, mount_point)
    node = Node(chain.genesis_path)
    node.data_directory = mount_point / "data"
    node.start_process().require_status().load_blocks(chain, range(100))
    offset = image_path.read_bytes().find(chain.get_body(DAMAGED_HEIGHT)[:64])
    require_condition(offset >= 0, f"the device lacks the body of height {DAMAGED_HEIGHT}")
    if not IS_CONTROL:
        flip_bit(image_path, offset)

    time.sleep(SCRUB_DURATION_S)
    next_height = parse_next_height(node.post_blocks(chain, [100]))
    node.stop_process()
    run_tool("umount", mount_point)
    run_tool("mount", "-o", "loop", image_path, mount_point)
    node.start_process().require_status()
    status_code = node.send_request("GET", f"/v1/blocks/{DAMAGED_HEIGHT}", timeout_s=10).status_code
    return Verdict(status_code == 200 or next_height == DAMAGED_HEIGHT, f"{next_height=}, {status_code=}")


if __name__ == "__main__":
    run_check(check_cached_damage_unrepaired)
