"""Blocks that got a 200 are returned after a kill (P17), also below a pin.

A ledger posts the chain through the pin, as docs/recovering.md says, and then from height 0. The node confirms and
returns CONFIRMED_HEIGHTS, and is killed when the next POST replaces its tip. With CISTERN_CONTROL=1 it is killed after
that POST's response.
"""

import threading

from harness import Chain, Node, Verdict, require_condition, run_check, wait_until
from maintenance_support import IS_CONTROL, write_pinned_genesis

BLOCK_COUNT, PIN_HEIGHT, FORK_HEIGHT = 3000, 2900, 100
CONFIRMED_HEIGHTS, NEXT_HEIGHTS = range(257), range(257, 513)


def check_confirmed_blocks() -> Verdict:
    chain = Chain(body_bytes=20_000).generate_history(BLOCK_COUNT)
    node = Node(write_pinned_genesis(chain, PIN_HEIGHT)).start_process().require_status()
    response = node.post_blocks(chain, chain.heights[FORK_HEIGHT:])
    require_condition(response.status_code == 409, f"the POST through the pin returned {response}")

    def is_served() -> bool:
        return node.read_blocks(chain, CONFIRMED_HEIGHTS).is_complete(len(CONFIRMED_HEIGHTS))

    node.load_blocks(chain, CONFIRMED_HEIGHTS)
    require_condition(is_served(), "the blocks are not served before the kill")
    tip_path = node.data_directory / "headers/tip"
    original_inode = tip_path.stat().st_ino
    thread = threading.Thread(target=node.post_blocks, args=(chain, NEXT_HEIGHTS))
    thread.start()
    while thread.is_alive() and (IS_CONTROL or tip_path.stat().st_ino == original_inode):
        thread.join(0.0002)
    node.kill_process()
    thread.join()
    node.start_process().require_status()
    return Verdict(wait_until(is_served, 12), node.format_status("header_height", "held_height", "anchor_height"))


if __name__ == "__main__":
    run_check(check_confirmed_blocks)
