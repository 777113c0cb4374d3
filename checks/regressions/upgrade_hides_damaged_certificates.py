"""After an upgrade, a block whose certificate is in a damaged file is not delivered without it.

Release 43f87ef (in CISTERN_PREVIOUS_BINARIES) acknowledges the blocks and stops. A certificate file is then
truncated. With CISTERN_CONTROL=1, the release under test acknowledges the blocks, so no upgrade takes place.
"""

import json
import os
from pathlib import Path

from harness import Chain, CustomCommandNode, Verdict, list_files, require_condition, run_check
from operator_support import IS_CONTROL

BLOCK_COUNT = 600
DAMAGED_HEIGHT = 500


def check_upgrade() -> Verdict:
    previous_binary_path = Path(os.environ.get("CISTERN_PREVIOUS_BINARIES", ""), "cistern")
    require_condition(previous_binary_path.is_file(), "set CISTERN_PREVIOUS_BINARIES to the binaries of 43f87ef")
    chain = Chain(body_bytes=200_000).generate_history(BLOCK_COUNT)
    node = CustomCommandNode(chain.genesis_path)
    if not IS_CONTROL:
        node.set_base_command(str(previous_binary_path))
    node.start_process().require_status().load_blocks(chain, chain.heights).stop_process()
    certificate_path = list_files(node.data_directory, "*.certificates")[1]
    os.truncate(certificate_path, certificate_path.stat().st_size // 2)

    node.set_base_command().start_process().require_status()
    response = node.send_request("GET", f"/v1/blocks/{DAMAGED_HEIGHT}", timeout_s=50)
    is_certificate_omitted = response.status_code == 200 and response.body != chain.encode_records([DAMAGED_HEIGHT])
    next_height = json.loads(node.post_blocks(chain, [BLOCK_COUNT - 1]).body)["next_height"]
    return Verdict(
        not is_certificate_omitted and next_height <= DAMAGED_HEIGHT,
        f"status_code={response.status_code}, {is_certificate_omitted=}, {next_height=}, "
        f"{node.format_status('local_error')}, is_damage_logged={'is damaged' in node.read_log()}",
    )


if __name__ == "__main__":
    run_check(check_upgrade)
