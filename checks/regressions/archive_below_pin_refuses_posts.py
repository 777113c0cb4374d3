"""A node that is behind its pin takes the blocks through the pin from the ledger (docs/recovering.md, "Pins").

The archive ends below the pin, and the only peer has no header. The ledger posts the blocks after the archive.
With CISTERN_CONTROL=1 the pinned block is in the archive.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, run_check, wait_until
from maintenance_support import IS_CONTROL, write_pinned_genesis

ARCHIVED_HEIGHTS, LATER_HEIGHTS = range(300), range(300, 400)


def check_posts() -> Verdict:
    chain = Chain(body_bytes=20_000, epoch_bytes=5 << 20).generate_history(LATER_HEIGHTS.stop)
    genesis_path = write_pinned_genesis(chain, (ARCHIVED_HEIGHTS if IS_CONTROL else LATER_HEIGHTS)[-1])
    peer = Node(genesis_path).start_process().require_status()
    archive_path = chain.write_records(Path("archive.blocks"), ARCHIVED_HEIGHTS)
    node = Node(genesis_path, [peer.listen_address]).start_process("--archive", archive_path)
    status_codes = []

    def is_confirmed() -> bool:
        status_codes.append(node.post_blocks(chain, LATER_HEIGHTS).status_code)
        return status_codes[-1] == 200

    return Verdict(wait_until(is_confirmed, 30), f"the last POST returned {status_codes[-1]}")


if __name__ == "__main__":
    run_check(check_posts)
