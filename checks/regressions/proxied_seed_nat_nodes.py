"""Nodes behind NAT, with forwarded ports and default options, keep a peer after their only seed has left.

The seed's proxy rewrites source addresses. With CISTERN_CONTROL=1 it keeps them.
"""

import time

from harness import Chain, Verdict, run_long_check, wait_until
from network_support import IS_CONTROL, PEER_PORT, HostNode, get_backbone

NODE_COUNT = 3
DISCOVERY_TIME_S = 30
RECONNECT_TIMEOUT_S = 15


def check_discovery() -> Verdict:
    backbone, seed_address = get_backbone(), f"198.18.0.2:{PEER_PORT}"
    chain = Chain().generate_history(10)
    seed_router, seed_host = backbone.attach_home("198.18.0")
    seed_router.forward_port(PEER_PORT)
    if not IS_CONTROL:
        seed_router.run_commands("nft add rule ip router translate oifname != wan masquerade")
    seed = HostNode(seed_host, chain.genesis_path).start_process("--advertise", seed_address)
    seed.require_status().load_blocks(chain, chain.heights)
    nodes = []
    for index in range(NODE_COUNT):
        router, host = backbone.attach_home(f"198.19.{index}")
        router.forward_port(PEER_PORT)
        nodes.append(HostNode(host, chain.genesis_path, [seed_address]).start_process())
    for node in nodes:
        node.require_status(ready=True)
    time.sleep(DISCOVERY_TIME_S)
    seed.kill_process()
    time.sleep(1)

    def count_isolated_nodes() -> int:
        return sum(not node.get_status().get("connected_peer_count") for node in nodes)

    is_correct = wait_until(lambda: count_isolated_nodes() == 0, RECONNECT_TIMEOUT_S)
    return Verdict(is_correct, f"{count_isolated_nodes()} of {NODE_COUNT} nodes have no peer")


if __name__ == "__main__":
    run_long_check(check_discovery)
