"""`import` and `verify --archive` accept overlapping files, and the `keep:` line names every unsaved height.

The second file repeats heights within the uncertified end of the first. With CISTERN_CONTROL=1, it is left out.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, get_binary_path, run_check
from operator_support import IS_CONTROL, run_command, run_subcommand

BLOCK_COUNT = 900
FIRST_FILE_HEIGHTS = range(700)


def check_overlap() -> Verdict:
    chain = Chain(body_bytes=32_768, epoch_bytes=8 << 20)
    for height in range(BLOCK_COUNT):
        chain.append_block(is_certified=height % 256 == 0 or height == BLOCK_COUNT - 1)
    paths = [chain.write_records(Path("first.blocks"), FIRST_FILE_HEIGHTS)]
    if not IS_CONTROL:
        paths.append(chain.write_records(Path("repeat.blocks"), range(500, 600)))
    last_path = chain.write_records(Path("last.blocks"), range(FIRST_FILE_HEIGHTS.stop, BLOCK_COUNT))
    import_result = run_subcommand(Node(chain.genesis_path), "import", *paths, last_path)

    # With a threshold of one slice, one holder stands for a large network.
    holder = Node(chain.genesis_path).import_archive(chain.write_records(Path("all.blocks"), chain.heights), 0)
    holder.start_process().require_status()
    Path("cistern.toml").write_text(f'genesis = "{chain.genesis_path}"\nmin_saved_slices = 1\n')
    options = ["--config", "cistern.toml", "--peer", holder.listen_address, "--archive", *map(str, paths)]
    verify_result = run_command([get_binary_path(), "verify", *options])
    has_keep_line = f"keep: heights 512 to {FIRST_FILE_HEIGHTS[-1]} " in verify_result.output
    return Verdict(import_result.exit_code == 0 and has_keep_line, f"import: {import_result}; verify: {verify_result}")


if __name__ == "__main__":
    run_check(check_overlap)
