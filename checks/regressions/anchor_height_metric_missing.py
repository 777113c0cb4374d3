"""`/metrics` has each metric that docs/http-api.md lists (P80).

A node behind its pin has an `anchor_height` in its status, so `cistern_anchor_height` must have a sample. With
CISTERN_CONTROL=1 the genesis file has no pin, and no sample is expected.
"""

import re

from harness import Chain, Node, Verdict, blake3, require_condition, run_check
from volunteer_support import IS_CONTROL

PIN_HEIGHT = 5


def check_metric() -> Verdict:
    chain = Chain().generate_history(10)
    if not IS_CONTROL:
        pin = f"{PIN_HEIGHT}:{blake3(chain.blocks[PIN_HEIGHT].header).hexdigest()}"
        chain.genesis_path.write_text(f'pin = "{pin}"\n{chain.genesis_path.read_text()}')
    node = Node(chain.genesis_path).start_process().require_status()
    expected_height = node.get_status()["anchor_height"]
    require_condition(IS_CONTROL or expected_height == PIN_HEIGHT, f"anchor_height={expected_height}")
    match = re.search(rb"^cistern_anchor_height (\d+)$", node.send_request("GET", "/metrics").body, re.MULTILINE)
    actual_height = int(match[1]) if match else None
    return Verdict(actual_height == expected_height, f"{expected_height=}, {actual_height=}")


if __name__ == "__main__":
    run_check(check_metric)
