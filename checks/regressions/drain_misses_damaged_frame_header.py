"""After `drain` exits 0, the data directory can be deleted with no loss (P21, P23).

The only other node has synced and scrubbed its store. One bit of the frame header of one of its bodies then flips.
It is the named successor, or the sole peer of a default drain. The control has no damage.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Chain, Node, Verdict, find_content, flip_bit, require_condition, run_long_check, use_tmpfs
from maintenance_support import IS_CONTROL, run_drain

BLOCK_COUNT, DAMAGED_HEIGHT = 1000, 200
FRAME_HEADER_BYTES = 20
# The scrub of epoch 0, which has DAMAGED_HEIGHT, follows 5 s after the start.
FIRST_SCRUB_TIME_S = 8
DRAIN_TIMEOUT_S = 60
# Whether the successor is named, and the offset in the frame header: of the key, the length and the header checksum.
CASES = ((True, 2), (True, 10), (True, 17), (False, 2))


def check_case(chain: Chain, is_named: bool, field_offset: int) -> Verdict:
    node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights)
    successor = Node(chain.genesis_path, [node.listen_address]).start_process()
    successor.require_status(60, ready=True, held_height=BLOCK_COUNT - 1, unsaved_epoch_count=2)
    successor.stop_process()
    successor.start_process().require_status(60, ready=True, connected_peer_count=1)
    time.sleep(FIRST_SCRUB_TIME_S)
    location = find_content(successor.data_directory / "raw", chain.get_body(DAMAGED_HEIGHT))
    require_condition(location, f"the successor has no raw body at height {DAMAGED_HEIGHT}")
    if location and not IS_CONTROL:
        flip_bit(location[0], location[1] - FRAME_HEADER_BYTES + field_offset)

    result = run_drain(node, [successor] if is_named else [], DRAIN_TIMEOUT_S)
    node.delete_data()
    successor.stop_process()
    comparison = successor.start_process().require_status().read_blocks(chain, chain.heights)
    is_correct = result.exit_code == 0 and comparison.is_complete(BLOCK_COUNT)
    return Verdict(is_correct, f"{is_named=}, {field_offset=}: exit_code={result.exit_code}, {comparison}")


@use_tmpfs()
def check_drains() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=32 << 10, epoch_bytes=14 << 20).generate_history(BLOCK_COUNT)
    with ThreadPoolExecutor(len(CASES)) as executor:
        verdicts = list(executor.map(lambda case: check_case(chain, *case), CASES))
    observation = "; ".join(verdict.observation for verdict in verdicts)
    return Verdict(all(verdict.is_correct for verdict in verdicts), observation)


if __name__ == "__main__":
    run_long_check(check_drains)
