"""`import` resumes when repeated: a command that exits 0 on a new directory also exits 0 after an interruption.

The first file ends in uncertified blocks that the validators later abandoned, and the second file replaces them.
With CISTERN_CONTROL=1, the uncertified blocks of the first file are those of the final chain.
"""

from dataclasses import replace
from pathlib import Path

from harness import Chain, Node, Verdict, omit_schedules, require_condition, run_check
from operator_support import IS_CONTROL, run_subcommand

BLOCK_COUNT = 900
UNCERTIFIED_HEIGHTS = range(300, 303)


def check_repeated_import() -> Verdict:
    chain = Chain(body_bytes=32_768, epoch_bytes=8 << 20).generate_history(BLOCK_COUNT)
    early_chain = chain.create_fork(UNCERTIFIED_HEIGHTS.start)
    for height in UNCERTIFIED_HEIGHTS:
        if IS_CONTROL:
            early_chain.blocks.append(replace(chain.blocks[height], certificate=bytes(2)))
        else:
            early_chain.append_block(is_certified=False)
    first_path = early_chain.write_records(Path("first.blocks"), early_chain.heights)
    second_path = chain.write_records(Path("second.blocks"), range(UNCERTIFIED_HEIGHTS.start, 600))
    third_path = chain.write_records(Path("third.blocks"), range(600, BLOCK_COUNT))
    paths = (first_path, second_path, third_path)
    fresh_result = run_subcommand(Node(chain.genesis_path), "import", *paths)
    require_condition(fresh_result.exit_code == 0, f"import into a new directory: {fresh_result}")

    # The third file is still being copied at the first attempt.
    node, third_content = Node(chain.genesis_path), third_path.read_bytes()
    third_path.write_bytes(third_content[:1000])
    interrupted_result = run_subcommand(node, "import", *paths)
    require_condition(interrupted_result.exit_code == 1, f"import of a truncated file: {interrupted_result}")
    third_path.write_bytes(third_content)
    result = run_subcommand(node, "import", *paths)
    verify_result = node.run_verify()
    is_complete = f"intact: {BLOCK_COUNT} headers" in verify_result.output
    return Verdict(result.exit_code == 0 and is_complete, f"repeated import: {result}; verify: {verify_result}")


if __name__ == "__main__":
    omit_schedules()
    run_check(check_repeated_import)
