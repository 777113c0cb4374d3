"""An archive's node restores damaged headers from its files (P19), also if the last file repeats some of their blocks.

A bit flips in the first stored segment of headers. The node then gets three starts. With CISTERN_CONTROL=1 the last
file repeats blocks of another segment.
"""

from pathlib import Path

from harness import Chain, CommandResult, Node, Verdict, flip_bit, run_check, wait_until
from operator_support import IS_CONTROL

BLOCK_COUNT = 1400
REPEATED_HEIGHTS = range(600, 700) if IS_CONTROL else range(100, 200)
DAMAGE_OFFSET = 1000
START_COUNT, START_TIMEOUT_S = 3, 30


def check_repair() -> Verdict:
    chain = Chain(body_bytes=8000, epoch_bytes=5 << 20).generate_history(BLOCK_COUNT)
    options = ["--archive", chain.write_records(Path("0.blocks"), chain.heights)]
    options += ["--archive", chain.write_records(Path("1.blocks"), REPEATED_HEIGHTS)]
    node = Node(chain.genesis_path).start_process(*options).require_status(header_height=BLOCK_COUNT - 1)
    node.stop_process()
    flip_bit(node.data_directory / "headers/0000000000.pack", DAMAGE_OFFSET)

    def is_served() -> bool:
        return node.read_blocks(chain, chain.heights).is_complete(BLOCK_COUNT)

    results = []
    for _ in range(START_COUNT):
        node.start_process(*options)
        wait_until(lambda: not node.is_running() or is_served(), START_TIMEOUT_S)
        if is_served():
            return Verdict(not results, f"the node serves the chain after these failed starts: {results}")
        results.append(str(CommandResult(node.process.poll(), node.read_log())))
        node.kill_process()
    return Verdict(False, f"no start serves the chain: {results}")


if __name__ == "__main__":
    run_check(check_repair)
