"""An `import` that ends within damaged headers names the height that it needs, and one that reaches it exits 0.

The slice of their raw epoch is damaged too. With CISTERN_CONTROL=1, only the headers are damaged.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, flip_bit, list_files, run_check
from operator_support import IS_CONTROL, run_subcommand

SEGMENT_OFFSET = 5000  # Within the segment of heights 1 to 256.
DROPLET_OFFSET = 20_000


def check_import() -> Verdict:
    chain = Chain(body_bytes=16_384, epoch_bytes=6 << 20).generate_history(1000)
    node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights)
    node.require_status(slice_epoch_count=2).stop_process()
    flip_bit(list_files(node.data_directory, "*.pack")[0], SEGMENT_OFFSET)
    if not IS_CONTROL:
        flip_bit(list_files(node.data_directory, "*.slice")[0], DROPLET_OFFSET)
    result = run_subcommand(node, "import", chain.write_records(Path("archive.blocks"), range(200)))
    is_height_named = result.exit_code == 1 and "known block at height 256" in str(result)
    repeat = run_subcommand(node, "import", chain.write_records(Path("archive.blocks"), range(257)))
    is_repaired = repeat.exit_code == 0 and node.run_verify().exit_code == 0
    return Verdict(is_height_named and is_repaired, f"heights 0 to 199: {result}; heights 0 to 256: {repeat}")


if __name__ == "__main__":
    run_check(check_import)
