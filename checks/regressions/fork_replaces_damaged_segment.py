"""A certified fork that ends within a damaged segment replaces no confirmed block, and yields no mixed record.

The node has confirmed 600 blocks, and one bit flips in its segment of heights 257 to 512. An `import` then supplies a
certified branch of heights 500 to 505. With CISTERN_CONTROL=1, it supplies the held chain through height 505 instead.
"""

from pathlib import Path

from harness import Chain, Node, Verdict, flip_bit, list_files, run_check, wait_until
from operator_support import IS_CONTROL, run_subcommand
from recovery_support import parse_records

FORK_HEIGHT = 500
BRANCH_BLOCK_COUNT = 6


def classify_fields(chain: Chain, record: bytes, height: int) -> dict[str, str]:
    """Returns for each field of `record` whether it is that of `chain` at `height`."""
    (actual_fields,), (held_fields,) = parse_records(record), parse_records(chain.encode_records([height]))
    fields = zip(("header", "certificate", "body"), actual_fields, held_fields, strict=True)
    return {name: "held" if actual == held else "other" for name, actual, held in fields}


def check_restoration() -> Verdict:
    chain = Chain(body_bytes=1024).generate_history(600)
    fork = chain.create_fork(FORK_HEIGHT)
    for _ in range(BRANCH_BLOCK_COUNT):
        fork.append_block()
    node = Node(chain.genesis_path)
    node.start_process().require_status().load_blocks(chain, chain.heights).stop_process()
    pack_path = list_files(node.data_directory, "*.pack")[0]
    flip_bit(pack_path, pack_path.stat().st_size - 50)

    archive_path = (chain if IS_CONTROL else fork).write_records(Path("archive.blocks"), fork.heights)
    import_exit_code = run_subcommand(node, "import", archive_path).exit_code
    node.start_process()
    wait_until(lambda: node.get_status() or not node.is_running(), 30)
    response = node.send_request("GET", f"/v1/blocks/{FORK_HEIGHT}", timeout_s=10)
    fields = classify_fields(chain, response.body, FORK_HEIGHT) if response.status_code == 200 else {}
    return Verdict(
        "other" not in fields.values(),
        f"{import_exit_code=}; GET of the confirmed height {FORK_HEIGHT}: status_code={response.status_code}, {fields}",
    )


if __name__ == "__main__":
    run_check(check_restoration)
