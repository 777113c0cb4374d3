"""P18: intact bodies survive a damaged sector before them, also if the disk has dropped the write of the synced length.

The first sector of a raw log is that of an earlier POST, and one later sector has random bytes. The directory is then
opened by `verify --drop-damaged`, or by a plain start. In the control the first sector is current.
"""

import random

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, use_tmpfs
from operator_support import run_subcommand

SECTOR_BYTES = 4096
BODY_BYTES = 20_100
BLOCK_COUNT, EARLY_BLOCK_COUNT, DAMAGED_HEIGHT = 20, 5, 10


def list_lost_heights(chain: Chain, should_verify: bool) -> list[int]:
    """Returns the heights with an intact body that the node does not return."""
    node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(EARLY_BLOCK_COUNT))
    (path,) = node.data_directory.glob("raw/*.log")
    stale_sector = path.read_bytes()[:SECTOR_BYTES]
    node.load_blocks(chain, range(EARLY_BLOCK_COUNT, BLOCK_COUNT)).stop_process()
    content = bytearray(path.read_bytes())
    offset = (content.index(chain.get_body(DAMAGED_HEIGHT)) // SECTOR_BYTES + 1) * SECTOR_BYTES
    content[offset : offset + SECTOR_BYTES] = random.Random(0).randbytes(SECTOR_BYTES)
    if not IS_CONTROL:
        content[:SECTOR_BYTES] = stale_sector
    path.write_bytes(content)
    if should_verify:
        run_subcommand(node, "verify", "--drop-damaged")
    else:
        node.start_process().require_status().stop_process()
    node.start_process().require_status()
    return [
        height
        for height in range(BLOCK_COUNT)
        if height != DAMAGED_HEIGHT
        and node.send_request("GET", f"/v1/blocks/{height}", None, 2).body != chain.encode_records([height])
    ]


@use_tmpfs()
def check_stale_length() -> Verdict:
    chain = Chain(body_bytes=BODY_BYTES).generate_history(BLOCK_COUNT)
    lost_after_verify, lost_after_start = list_lost_heights(chain, True), list_lost_heights(chain, False)
    return Verdict(not lost_after_verify and not lost_after_start, f"{lost_after_verify=}, {lost_after_start=}")


if __name__ == "__main__":
    run_check(check_stale_length)
