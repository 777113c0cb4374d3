"""An `import` that exits 0 leaves an intact slice of each sealed epoch of its input.

One slice file is truncated before the import is repeated. With CISTERN_CONTROL=1, that file is deleted instead.
"""

import os
from pathlib import Path

from harness import Chain, Node, Verdict, list_files, run_check
from operator_support import IS_CONTROL, run_subcommand


def check_import() -> Verdict:
    chain = Chain(body_bytes=32_768, epoch_bytes=8 << 20).generate_history(600)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    node = Node(chain.genesis_path).import_archive(archive_path, 17)
    slice_path = list_files(node.data_directory, "*.slice")[0]
    if IS_CONTROL:
        slice_path.unlink()
    else:
        os.truncate(slice_path, 0)
    import_result = run_subcommand(node, "import", archive_path)
    verify_result = node.run_verify()
    is_correct = import_result.exit_code != 0 or verify_result.exit_code == 0
    return Verdict(is_correct, f"import: exit_code={import_result.exit_code}; verify: {verify_result}")


if __name__ == "__main__":
    run_check(check_import)
