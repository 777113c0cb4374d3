"""Nodes whose routers map a port, one by each protocol, keep a peer after their only seed has left.

The seed's proxy rewrites source addresses. With CISTERN_CONTROL=1 it keeps them.
"""

import time

from gateway_support import INPUT_RULES, PUBLIC_PREFIX, SEED_ADDRESS, Home
from harness import Chain, Verdict, run_long_check, wait_until
from network_support import IS_CONTROL, PEER_PORT, HostNode, get_backbone

DISCOVERY_TIME_S = 30
RECONNECT_TIMEOUT_S = 15


def check_discovery() -> Verdict:
    backbone, chain = get_backbone(), Chain().generate_history(10)
    seed_router, seed_host = backbone.attach_home(f"{PUBLIC_PREFIX}.0")
    seed_router.forward_port(PEER_PORT)
    if not IS_CONTROL:
        seed_router.run_commands("nft add rule ip router translate oifname != wan masquerade")
    seed = HostNode(seed_host, chain.genesis_path).start_process("--advertise", SEED_ADDRESS)
    seed.require_status().load_blocks(chain, chain.heights)
    nodes = []
    for index, protocol in enumerate(INPUT_RULES, 1):
        home = Home(backbone, f"{PUBLIC_PREFIX}.{index}", protocol).start_daemon()
        nodes.append(HostNode(home.hosts[0], chain.genesis_path, [SEED_ADDRESS]))
        nodes[-1].start_process("--port-mapping", "true").require_status(ready=True, mapped_port=PEER_PORT)
    time.sleep(DISCOVERY_TIME_S)
    seed.kill_process()
    time.sleep(1)

    def count_isolated_nodes() -> int:
        return sum(not node.get_status().get("connected_peer_count") for node in nodes)

    is_correct = wait_until(lambda: count_isolated_nodes() == 0, RECONNECT_TIMEOUT_S)
    addresses = [node.get_status()["advertised_address"] for node in nodes]
    return Verdict(is_correct, f"{count_isolated_nodes()} of {len(nodes)} nodes have no peer, {addresses=}")


if __name__ == "__main__":
    run_long_check(check_discovery)
