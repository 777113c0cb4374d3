"""A read of a block below the tip gets the record or 503, also above the `--until-height` of a running `rebuild`.

The consumer of the output does not read, so that the rebuild keeps running. The block is in the unsealed epoch, and
the only peer holds it. With CISTERN_CONTROL=1 the rebuild has no `--until-height`.
"""

import subprocess

from client_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, start_source_node

BLOCK_COUNT = 200
UNTIL_HEIGHT = 100
READ_HEIGHT = 190
READ_TIMEOUT_S = 75


def check_read_above_until_height() -> Verdict:
    chain = Chain().generate_history(BLOCK_COUNT)
    node = Node(chain.genesis_path, [start_source_node(chain).listen_address])
    arguments = () if IS_CONTROL else ("--until-height", UNTIL_HEIGHT)
    node.start_process("--output", "-", *arguments, subcommand="rebuild", stdout=subprocess.PIPE)
    node.require_status(header_height=BLOCK_COUNT - 1, is_output_blocked=True)
    response = node.send_request("GET", f"/v1/blocks/{READ_HEIGHT}", timeout_s=READ_TIMEOUT_S)
    return Verdict(
        response.status_code == 503 or response.body == chain.encode_records([READ_HEIGHT]),
        f"the read of height {READ_HEIGHT} had status {response.status_code}, error={response.error!r}",
    )


if __name__ == "__main__":
    run_check(check_read_above_until_height)
