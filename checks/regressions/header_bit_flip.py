"""After a bit flip in a header pack, the status names a fault, and following `next_height` restores every block."""

import json
import re
import time

from blake3 import blake3
from harness import (
    ERROR_EXIT_CODES,
    Chain,
    Node,
    SetupError,
    Verdict,
    find_content,
    flip_bit,
    require_condition,
    run_long_check,
    start_source_node,
    wait_until,
)

# Offsets from the parent id that starts the header segment of heights 1 to 256.
FLIP_OFFSETS = {"payload": 2000, "frame header": -11}
DETECTION_TIMEOUT_S = 20
SUBMISSION_TIMEOUT_S = 30
BATCH_BLOCK_COUNT = 100  # The damaged segment spans several requests.


def is_fault_reported(node: Node) -> bool:
    status = node.get_status()
    has_alarm = bool(status.get("local_error")) or status.get("unavailable_height") is not None
    texts = [f"{name} {value}" for name, value in status.items() if value]
    return has_alarm or any(re.search("damage|corrupt|checksum", text, re.IGNORECASE) for text in texts)


def submit_from_tip(node: Node, chain: Chain) -> list[int]:
    """Posts the tip, continues at the `next_height` of each response, and returns those heights."""
    next_height, next_heights = chain.heights[-1], []
    deadline = time.monotonic() + SUBMISSION_TIMEOUT_S
    while next_height in chain.heights and time.monotonic() < deadline:
        response = node.post_blocks(chain, chain.heights[next_height : next_height + BATCH_BLOCK_COUNT])
        if response.status_code in (200, 409):
            next_height = json.loads(response.body)["next_height"]
            next_heights.append(next_height)
        else:
            time.sleep(0.5)
    return next_heights


def check_one_flip(chain: Chain, relative_offset: int) -> Verdict:
    node = start_source_node(chain)
    node.stop_process()
    location = find_content(node.data_directory, blake3(chain.blocks[0].header).digest())
    if location is None:
        raise SetupError(f"no file in {node.data_directory} contains the block id of height 0")
    path, segment_offset = location
    flip_bit(path, segment_offset + relative_offset)
    result = node.run_verify()
    require_condition(result.exit_code in ERROR_EXIT_CODES, f"verify found no damage in {path}: {result}")

    # This read reaches the damaged segment, so that the result does not depend on the schedule of the scrub.
    node.start_process().require_status().send_request("GET", "/v1/blocks?from=0", timeout_s=5)
    is_reported = wait_until(lambda: is_fault_reported(node), DETECTION_TIMEOUT_S)
    records = node.send_request("GET", "/v1/blocks?from=0", timeout_s=5).body
    if records == chain.encode_records(chain.heights):
        return Verdict(True, "the node repaired the damage")

    next_heights = submit_from_tip(node, chain)
    wait_until(lambda: node.has_status(held_height=chain.heights[-1]), 5)
    comparison = node.read_blocks(chain, chain.heights)
    return Verdict(
        is_reported and comparison.is_complete(len(chain.blocks)),
        f"{is_reported=}, first_next_heights={next_heights[:2]}, {comparison}",
    )


def check_header_bit_flip() -> Verdict:
    chain = Chain(body_bytes=20_000).generate_history(1500)
    verdicts = {name: check_one_flip(chain, offset) for name, offset in FLIP_OFFSETS.items()}
    return Verdict(
        all(verdict.is_correct for verdict in verdicts.values()),
        "; ".join(f"{name}: {verdict.observation}" for name, verdict in verdicts.items()),
    )


if __name__ == "__main__":
    run_long_check(check_header_bit_flip)
