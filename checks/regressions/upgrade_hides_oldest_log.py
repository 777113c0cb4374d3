"""`next_height` returns to the oldest raw log if it was deleted under 43f87ef, and a POST restores it.

The directory equals that of an importer. Requires CISTERN_PREVIOUS_BINARIES, the binary directory of commit 43f87ef.
"""

from fault_support import get_previous_binary_path, parse_next_height
from harness import Chain, CustomCommandNode, Verdict, list_files, run_check


def check_upgrade_hides_oldest_log() -> Verdict:
    chain = Chain(block_interval_ms=600_000, epoch_bytes=6 << 20).generate_history(301)
    node = CustomCommandNode(chain.genesis_path).set_base_command(get_previous_binary_path())
    node.start_process().require_status().load_blocks(chain, chain.heights)
    node.require_status(slice_epoch_count=3).stop_process()
    for pattern in ("*.log", "*.complete"):
        list_files(node.data_directory, pattern)[0].unlink()

    node.set_base_command().start_process().require_status().stop_process()
    node.start_process().require_status()
    next_heights = [
        parse_next_height(node.post_blocks(chain, heights)) for heights in ([300], range(50), range(50, 96))
    ]
    is_restored = node.read_blocks(chain, chain.heights).is_complete(len(chain.blocks))
    return Verdict(next_heights == [0, 50, 301] and is_restored, f"{next_heights=}, {is_restored=}")


if __name__ == "__main__":
    run_check(check_upgrade_hides_oldest_log)
