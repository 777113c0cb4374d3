"""`import` refuses a branch without the genesis pin (P45), and its error must name the true cause.

An intact archive whose validators change is imported with a pin whose id is mistyped. The error must name the pin, and
not only call a record of the archive invalid for differing from "the certified chain", which has no block yet.
With CISTERN_CONTROL=1 the validators never change.
"""

from pathlib import Path

from connector_support import StandardChain
from harness import Node, Verdict, require_condition, run_check
from operator_support import IS_CONTROL, run_subcommand

BLOCK_COUNT, HANDOVER_HEIGHT, PIN_HEIGHT = 700, 100, 600


def check_import_error() -> Verdict:
    chain = StandardChain(range(4), tip_height=BLOCK_COUNT - 1)
    for height in range(BLOCK_COUNT):
        chain.append_block(b"%d" % height, range(4, 8) if height == HANDOVER_HEIGHT and not IS_CONTROL else ())
    archive_path, genesis_path = Path("archive.blocks"), Path("genesis.toml")
    archive_path.write_bytes(chain.encode_records(range(BLOCK_COUNT)))
    true_id, results = chain.blocks[PIN_HEIGHT].block_id.hex(), []
    for block_id in (true_id, true_id[:-1] + ("1" if true_id[-1] == "0" else "0")):
        genesis_path.write_text(f'pin = "{PIN_HEIGHT}:{block_id}"\n{chain.genesis_text}')
        results.append(run_subcommand(Node(genesis_path), "import", archive_path))
    require_condition(results[0].exit_code == 0, f"import with the true pin: {results[0]}")
    exit_code, error = results[1].exit_code, results[1].output.strip().rpartition("\n")[2]
    return Verdict(exit_code == 1 and "pin" in error, f"{exit_code=}, {error=}")


if __name__ == "__main__":
    run_check(check_import_error)
