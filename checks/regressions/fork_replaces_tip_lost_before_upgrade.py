"""Another branch does not replace the acknowledged blocks of a tip that a directory of release 0.2.0 has lost.

Requires CISTERN_RELEASED_BINARIES, the binary directory of commit 6f1e2f3. With CISTERN_CONTROL=1, the genesis file of
the upgraded node pins the lost tip.
"""

import os

from blake3 import blake3
from harness import Chain, CustomCommandNode, Verdict, run_check
from operator_support import IS_CONTROL

BLOCK_COUNT, FORK_HEIGHT = 700, 600


def check_lost_tip() -> Verdict:
    chain = Chain(body_bytes=1000).generate_history(BLOCK_COUNT)
    fork = chain.create_fork(FORK_HEIGHT)
    while len(fork.blocks) < BLOCK_COUNT:
        fork.append_block()
    node = CustomCommandNode(chain.genesis_path).set_base_command(os.environ["CISTERN_RELEASED_BINARIES"] + "/cistern")
    node.start_process().require_status().load_blocks(chain, chain.heights).stop_process()
    (node.data_directory / "headers/tip").unlink()
    if IS_CONTROL:
        pin_line = f'pin = "{BLOCK_COUNT - 1}:{blake3(chain.blocks[-1].header).hexdigest()}"\n'
        chain.genesis_path.write_text(pin_line + chain.genesis_path.read_text())
    response = node.set_base_command().start_process().require_status().post_blocks(fork, fork.heights)
    return Verdict(response.status_code == 400, f"POST of the other branch: {response}")


if __name__ == "__main__":
    run_check(check_lost_tip)
