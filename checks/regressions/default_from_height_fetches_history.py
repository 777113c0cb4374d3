"""`rebuild --until-height` must fetch no epoch below the start of the output file that it continues.

Trigger: the second command leaves `--from-height` at its default, the start of the file. Control: it repeats the flag.
"""

from pathlib import Path

from client_support import IS_CONTROL, VariableChain
from harness import Node, Verdict, require_condition, run_check

BLOCK_COUNT = 1500
BODY_BYTES = 20_000
FIRST_HEIGHT = 1300
LAST_HEIGHT = 1400


def check_range() -> Verdict:
    chain = VariableChain(max_block_bytes=BODY_BYTES, epoch_bytes=8 << 20)
    start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block(BODY_BYTES, start_time_ms)
    source = Node(chain.genesis_path).start_process().require_status()
    chain.post_records(source, chain.heights)
    node, path = Node(chain.genesis_path, [source.listen_address]), Path("range.blocks")
    node.require_rebuild("--output", path, "--from-height", FIRST_HEIGHT, "--until-height", FIRST_HEIGHT + 50)
    range_arguments = ["--from-height", FIRST_HEIGHT] if IS_CONTROL else []
    node.require_rebuild("--output", path, "--until-height", LAST_HEIGHT, *range_arguments)
    expected_records = chain.encode_records(range(FIRST_HEIGHT, LAST_HEIGHT + 1))
    require_condition(path.read_bytes() == expected_records, f"{path} does not hold the requested range")
    # The range lies in the unsealed tail, so it needs no sealed epoch.
    slice_count = len(list((node.data_directory / "slices").iterdir()))
    return Verdict(slice_count == 0, f"{slice_count=}, {node.read_log().strip().splitlines()[-1]}")


run_check(check_range)
