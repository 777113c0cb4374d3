"""P61 and P87: `verify --archive` gives a verdict on an archive whose last blocks have no certificate.

The ledger abandoned the last five blocks of the archive before it certified them. The genesis file pins a block within
the archive. The only peer has the certified chain, so the expected verdict is "not saved" (exit code 3). With
CISTERN_CONTROL=1 the genesis file has no pin.
"""

from pathlib import Path

from harness import Chain, Verdict, get_binary_path, run_check, start_source_node, update_schedule
from maintenance_support import IS_CONTROL, write_pinned_genesis
from operator_support import run_command

BLOCK_COUNT, PIN_HEIGHT, ABANDONED_HEIGHTS = 400, 100, range(305, 310)


def check_verdict() -> Verdict:
    chain = Chain(body_bytes=20_000, epoch_bytes=5 << 20).generate_history(BLOCK_COUNT)
    chain.scheduled_heights = range(0, BLOCK_COUNT, 256)
    source, archived_chain = start_source_node(chain), chain.create_fork(ABANDONED_HEIGHTS.start)
    for _ in ABANDONED_HEIGHTS:
        archived_chain.append_block(is_certified=False)
    archive_path = archived_chain.write_records(Path("archive.blocks"), archived_chain.heights)
    genesis_path = update_schedule(chain.genesis_path) if IS_CONTROL else write_pinned_genesis(chain, PIN_HEIGHT)
    options = [f"--genesis={genesis_path}", f"--peer={source.listen_address}", "--timeout-s=5"]
    result = run_command([get_binary_path(), "verify", *options, "--archive", str(archive_path)])
    return Verdict(result.exit_code == 3 and "distinct slices" in result.output, f"verify: {result}")


run_check(check_verdict)
