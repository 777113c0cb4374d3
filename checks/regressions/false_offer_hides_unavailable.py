"""One false offer of raw bodies does not make a `rebuild` with a small disk blame that disk for unavailable history.

The only honest peer is an importer with one slice of 12 epochs. The disk holds 4 epochs, far more than the slices
need. With CISTERN_CONTROL=1 the liar offers nothing.
"""

from pathlib import Path

from disk_support import IS_CONTROL, mount_limited_tmpfs
from harness import Chain, Node, Verdict, run_long_check, use_tmpfs, wait_for_exit
from mock_peer import Announcement, MockPeer, connect_peers, start_task

EPOCH_COUNT = 12
EPOCH_BYTES = 5 << 20
BODY_BYTES = 16_384
BLOCK_COUNT = EPOCH_COUNT * EPOCH_BYTES // BODY_BYTES + 1
TIMEOUT_S = 75


class RawClaimant(MockPeer):
    """Offers every body, and refuses every request."""

    def handle_announcement(self) -> None:
        raw_heights = [] if IS_CONTROL else [(0, BLOCK_COUNT)]
        self.send_control(Announcement(self.node_announcement.tip, raw_heights=raw_heights).encode())


@use_tmpfs()
def check_reported_cause() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BYTES)
    chain.generate_history(BLOCK_COUNT)
    holder = Node(chain.genesis_path).import_archive(chain.write_records(Path("archive.blocks"), chain.heights), 0)
    node = Node(chain.genesis_path, [holder.start_process().require_status().listen_address])
    node.data_directory = mount_limited_tmpfs(Path("disk"), 4 * EPOCH_BYTES) / "data"
    node.start_process("--timeout-s", TIMEOUT_S, subcommand="rebuild")
    start_task(connect_peers([RawClaimant("127.66.0.1")], node.listen_address)).result()
    wait_for_exit(node.process, TIMEOUT_S - 5)
    status = node.format_status("unavailable_height", "local_error", "connected_peer_count")
    exit_code = wait_for_exit(node.process, 15)
    return Verdict(exit_code == 3, f"{exit_code=}; before: {status}")


if __name__ == "__main__":
    run_long_check(check_reported_cause, 200)
