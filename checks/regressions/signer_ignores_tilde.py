"""`sign-manifests` and `verify-proof` expand `~/` in `--genesis`, as the other commands do.

With CISTERN_CONTROL=1, the path is absolute.
"""

import os
from pathlib import Path

from harness import Chain, Verdict, get_binary_path, run_check, start_source_node
from operator_support import IS_CONTROL, run_command


def check_tilde_expansion() -> Verdict:
    os.environ["HOME"] = str(Path.cwd())
    chain = Chain().generate_history(3)
    node = start_source_node(chain)
    Path("validator.key").write_text(chain.validator_keys[0].private_bytes_raw().hex())
    Path("block.proof").write_bytes(node.send_request("GET", "/v1/blocks/1/proof").body)
    genesis_flag = f"--genesis={Path.cwd() if IS_CONTROL else '~'}/{chain.genesis_path}"
    commands = (
        ["sign-manifests", "--key", "validator.key", "--api", node.api_address],
        ["verify-proof", "block.proof"],
    )
    results = [run_command([get_binary_path(), *command, genesis_flag]) for command in commands]
    return Verdict(all(result.exit_code == 0 for result in results), "; ".join(map(str, results)))


if __name__ == "__main__":
    run_check(check_tilde_expansion)
