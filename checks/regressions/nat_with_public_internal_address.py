"""Nodes behind NAT with forwarded ports keep a peer after their only seed, which has no proxy, has left.

Their local networks use 198.18.200.0/24, which is not a private range. With CISTERN_CONTROL=1 they use 192.168.0.0/24.
"""

import time

from harness import Chain, Verdict, run_long_check, wait_until
from network_support import IS_CONTROL, PEER_PORT, ROUTER_RULES, HostNode, get_backbone

NODE_COUNT = 3
LOCAL_PREFIX = "192.168.0" if IS_CONTROL else "198.18.200"
DISCOVERY_TIME_S = 60
RECONNECT_TIMEOUT_S = 30


def check_discovery() -> Verdict:
    backbone, chain = get_backbone(), Chain().generate_history(10)
    seed = HostNode(backbone.attach_host("198.18.0"), chain.genesis_path).start_process()
    seed.require_status().load_blocks(chain, chain.heights)
    nodes = []
    for index in range(NODE_COUNT):
        router = backbone.attach_host(f"198.19.{index}")
        router.load_rules(ROUTER_RULES)
        host = router.attach_host(LOCAL_PREFIX)
        rule = f"iifname wan tcp dport {PEER_PORT} dnat to {LOCAL_PREFIX}.2"
        router.run_commands(f"nft add rule ip router forward_ports {rule}")
        nodes.append(HostNode(host, chain.genesis_path, [f"198.18.0.2:{PEER_PORT}"]).start_process())
    for node in nodes:
        node.require_status(ready=True)
    time.sleep(DISCOVERY_TIME_S)
    statuses = [node.format_status("advertised_address", "is_dialable", "connected_peer_count") for node in nodes]
    has_hint = "--advertise" in nodes[0].read_log()
    seed.kill_process()
    time.sleep(1)

    def count_isolated_nodes() -> int:
        return sum(not node.get_status().get("connected_peer_count") for node in nodes)

    is_correct = wait_until(lambda: count_isolated_nodes() == 0, RECONNECT_TIMEOUT_S)
    return Verdict(
        is_correct, f"{count_isolated_nodes()} of {NODE_COUNT} have no peer; {has_hint=}, before: {statuses}"
    )


if __name__ == "__main__":
    run_long_check(check_discovery)
