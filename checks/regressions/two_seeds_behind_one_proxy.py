"""Public nodes with default options keep a peer after their two seeds have left.

One router forwards an address in each of two subnets to a seed, and rewrites source addresses to its own public one.
With CISTERN_CONTROL=1 the nodes know only the first seed.
"""

import time

from harness import Chain, Verdict, run_long_check, wait_until
from network_support import IS_CONTROL, PEER_PORT, HostNode, get_backbone

NODE_COUNT = 3
DISCOVERY_TIME_S = 40
RECONNECT_TIMEOUT_S = 30


def check_discovery() -> Verdict:
    backbone, chain = get_backbone(), Chain().generate_history(10)
    router = backbone.attach_host("198.18.0")
    backbone.run_commands("ip route add 198.18.0.0/22 via 198.18.0.2")
    router.load_rules(
        "table ip proxy { chain translate { type nat hook postrouting priority srcnat;"
        f" iifname wan tcp dport {PEER_PORT} snat to 198.18.0.2; }}; }}"
    )
    seed_addresses = [f"198.18.{index}.2:{PEER_PORT}" for index in (1, 2)]
    seeds = []
    for address in seed_addresses:
        host = router.attach_host(address.rpartition(".")[0])
        seeds.append(HostNode(host, chain.genesis_path).start_process("--advertise", address))
        seeds[-1].require_status().load_blocks(chain, chain.heights)
    known_addresses = seed_addresses[: 1 if IS_CONTROL else 2]
    nodes = [
        HostNode(backbone.attach_host(f"198.19.{index}"), chain.genesis_path, known_addresses).start_process()
        for index in range(NODE_COUNT)
    ]
    for node in nodes:
        node.require_status(ready=True)
    time.sleep(DISCOVERY_TIME_S)
    statuses = [node.format_status("advertised_address", "is_dialable", "connected_peer_count") for node in nodes]
    for seed in seeds:
        seed.kill_process()
    time.sleep(1)

    def count_isolated_nodes() -> int:
        return sum(not node.get_status().get("connected_peer_count") for node in nodes)

    is_correct = wait_until(lambda: count_isolated_nodes() == 0, RECONNECT_TIMEOUT_S)
    return Verdict(is_correct, f"{count_isolated_nodes()} of {NODE_COUNT} nodes have no peer; before: {statuses}")


if __name__ == "__main__":
    run_long_check(check_discovery)
