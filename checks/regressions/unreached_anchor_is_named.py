"""A node whose pin or lost tip no peer has reached names that height in its status, and continues once a peer has.

Until then, a read of a held block below the pin gets 503.
"""

from pathlib import Path

from blake3 import blake3
from harness import Chain, Node, Verdict, run_check, start_source_node, wait_until

BLOCK_COUNT, PEER_BLOCK_COUNT, PIN_HEIGHT = 700, 600, 650


def check_unreached_anchors() -> Verdict:
    chain = Chain(body_bytes=1000).generate_history(BLOCK_COUNT)
    peer = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(PEER_BLOCK_COUNT))
    damaged_node = start_source_node(chain)
    damaged_node.stop_process()
    (damaged_node.data_directory / "headers/tip").unlink()
    genesis_path, pinned_id = Path("pinned.toml"), blake3(chain.blocks[PIN_HEIGHT].header).hexdigest()
    genesis_path.write_text(f'pin = "{PIN_HEIGHT}:{pinned_id}"\n' + chain.genesis_path.read_text())

    pinned_node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(PEER_BLOCK_COUNT))
    pinned_node.stop_process()
    pinned_node.genesis_path = genesis_path
    nodes, reasons = {BLOCK_COUNT - 1: damaged_node, PIN_HEIGHT: pinned_node}, {}
    for height, node in nodes.items():
        node.seed_addresses = [peer.listen_address]
        reasons[height] = node.start_process().require_status(ready=False).get_status()["not_ready_reason"]
    is_named = all(f"block at height {height} " in reason for height, reason in reasons.items())
    paths = ("/v1/blocks/5", "/v1/blocks/5/proof", "/v1/blocks?from=0&until=5")
    status_codes = {pinned_node.send_request("GET", path, timeout_s=10).status_code for path in paths}

    peer.load_blocks(chain, range(PEER_BLOCK_COUNT, BLOCK_COUNT))
    expected_status = {"ready": True, "held_height": BLOCK_COUNT - 1, "banned_peer_count": 0}
    has_recovered = wait_until(lambda: all(node.has_status(**expected_status) for node in (peer, *nodes.values())), 60)
    return Verdict(
        is_named and status_codes == {503} and has_recovered, f"{has_recovered=}, {status_codes=}, {reasons=}"
    )


if __name__ == "__main__":
    run_check(check_unreached_anchors)
