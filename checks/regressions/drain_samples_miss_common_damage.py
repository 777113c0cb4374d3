"""After a default `drain` exits 0, the data directory can be deleted with no loss (P21, P23).

Both other nodes have synced and scrubbed their stores, and the same body then decays on each. With CISTERN_CONTROL=1
it decays on only one. The script passes by chance if a sample or a scrub reads that body during the drain.
"""

import time

from harness import Chain, Node, Verdict, find_content, flip_bit, require_condition, run_long_check, use_tmpfs
from maintenance_support import IS_CONTROL, count_held_bodies, run_drain

BLOCK_COUNT, DAMAGED_HEIGHT, PEER_COUNT = 600, 127, 2
# The first scrub of an epoch follows 5 s after the start.
FIRST_SCRUB_TIME_S = 8
DRAIN_TIMEOUT_S, READ_TIMEOUT_S = 60, 15


@use_tmpfs()
def check_drain() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=256 << 10, epoch_bytes=64 << 20).generate_history(BLOCK_COUNT)
    node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights)
    peers = [Node(chain.genesis_path, [node.listen_address]).start_process() for _ in range(PEER_COUNT)]
    for peer in peers:
        peer.require_status(60, ready=True, held_height=BLOCK_COUNT - 1, unsaved_epoch_count=2).stop_process()
    locations = [find_content(peer.data_directory / "raw", chain.get_body(DAMAGED_HEIGHT)[-64:]) for peer in peers]
    for peer in peers:
        peer.start_process().require_status(60, ready=True)
    node.require_status(60, connected_peer_count=PEER_COUNT)
    time.sleep(FIRST_SCRUB_TIME_S)
    require_condition(all(locations), f"a peer lacks body {DAMAGED_HEIGHT}: {locations}")
    for location in locations[: 1 if IS_CONTROL else PEER_COUNT]:
        flip_bit(*location)

    result = run_drain(node, [], DRAIN_TIMEOUT_S)
    require_condition(result.exit_code == 0, f"drain: {result}")
    node.delete_data()
    responses = [peer.send_request("GET", f"/v1/blocks/{DAMAGED_HEIGHT}", timeout_s=READ_TIMEOUT_S) for peer in peers]
    is_returned = any(response.body == chain.encode_records([DAMAGED_HEIGHT]) for response in responses)
    copy_count = sum(count_held_bodies(peer, chain, range(DAMAGED_HEIGHT, DAMAGED_HEIGHT + 1)) for peer in peers)
    outcomes = [response.error or response.status_code for response in responses]
    return Verdict(is_returned, f"{result}; intact copies: {copy_count}, reads: {outcomes}")


if __name__ == "__main__":
    run_long_check(check_drain)
