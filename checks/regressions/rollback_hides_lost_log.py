"""The loss of bodies that ddf3207 has confirmed during a rollback is reported after the second upgrade.

Requires CISTERN_ROLLBACK_BINARIES, the binary directory of commit ddf3207.
With CISTERN_CONTROL=1, the new release confirms those bodies.
"""

import os
import time
from pathlib import Path

from fault_support import IS_CONTROL, parse_next_height
from harness import Chain, CustomCommandNode, Verdict, list_files, run_check


def check_lost_log() -> Verdict:
    chain = Chain(epoch_bytes=6 << 20).generate_history(150)
    node = CustomCommandNode(chain.genesis_path)
    node.import_archive(chain.write_records(Path("chain.blocks"), chain.heights), 5)
    node.start_process().require_status().load_blocks(chain, range(10)).stop_process()
    if not IS_CONTROL:
        node.set_base_command(os.environ["CISTERN_ROLLBACK_BINARIES"] + "/cistern")
    node.start_process().require_status().load_blocks(chain, range(10, 96)).stop_process()
    list_files(node.data_directory / "raw", "*.log")[0].unlink()
    node.set_base_command().start_process().require_status()
    first_error = node.get_status().get("local_error")
    node.load_blocks(chain, range(10))
    time.sleep(8)
    next_height = parse_next_height(node.post_blocks(chain, chain.heights[-1:]))
    local_error = node.get_status().get("local_error")
    return Verdict(
        bool(local_error) and next_height == 10, f"{first_error=}; after a POST of 0..9: {local_error=}, {next_height=}"
    )


if __name__ == "__main__":
    run_check(check_lost_log)
