"""P45: nodes and `import` accept only the branch with the genesis pin (docs/recovering.md, Pins).

The directory holds an abandoned branch, and one bit is flipped in the headers around the pinned height. With the pin of
the other branch, `import` and a POST then extend the abandoned one. With CISTERN_CONTROL=1 no bit is flipped.
"""

from pathlib import Path

from harness import Chain, Verdict, find_content, flip_bit, require_condition, run_check, start_source_node, wait_until
from maintenance_support import IS_CONTROL, write_pinned_genesis
from operator_support import run_command

BLOCK_COUNT, FORK_HEIGHT, PIN_HEIGHT = 1000, 100, 600


def check_submissions() -> Verdict:
    chain = Chain(body_bytes=500).generate_history(BLOCK_COUNT)
    abandoned_chain = chain.create_fork(FORK_HEIGHT)
    while len(abandoned_chain.blocks) < BLOCK_COUNT:
        abandoned_chain.append_block()
    node = start_source_node(abandoned_chain)
    node.stop_process()
    location = find_content(node.data_directory / "headers", abandoned_chain.blocks[PIN_HEIGHT].header[-32:])
    require_condition(location, "no file has the header at the pinned height")
    if not IS_CONTROL:
        flip_bit(*location)
    node.genesis_path = write_pinned_genesis(chain, PIN_HEIGHT)
    abandoned_chain.append_block()
    abandoned_chain.append_block()
    result = run_command(
        node.build_command("import", abandoned_chain.write_records(Path("next.blocks"), [BLOCK_COUNT]))
    )
    node.start_process()
    wait_until(lambda: node.get_status() or not node.is_running(), 10)
    response = node.post_blocks(abandoned_chain, [BLOCK_COUNT, BLOCK_COUNT + 1])
    return Verdict(result.exit_code != 0 and response.status_code != 200, f"import: {result}; POST: {response}")


run_check(check_submissions)
