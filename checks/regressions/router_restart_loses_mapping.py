"""A node whose router has discarded its mappings is dialable again within a minute, by PCP and by UPnP.

While the router maps nothing, the node does not report itself dialable. With CISTERN_CONTROL=1 no router restarts.
"""

from gateway_support import PUBLIC_PREFIX, Home, Internet, format_reachability
from harness import Verdict, run_long_check, wait_until
from network_support import IS_CONTROL, PEER_PORT

RECOVERY_TIMEOUT_S = 60
# A peer serves one dial-back in 15 s, and three must fail.
DETECTION_TIMEOUT_S = 120


def check_restart() -> Verdict:
    internet = Internet()
    homes = [
        Home(internet.backbone, f"{PUBLIC_PREFIX}.{index}", protocol).start_daemon()
        for index, protocol in enumerate(("PCP", "UPnP"), 1)
    ]
    nodes = [internet.start_node(home.hosts[0]) for home in homes]
    for node, home in zip(nodes, homes, strict=True):
        node.require_status(mapped_port=PEER_PORT, is_dialable=True)
        if not IS_CONTROL:
            home.restart_daemon()
    is_correct = wait_until(
        lambda: all(internet.is_port_open(home.external_ip, PEER_PORT) for home in homes), RECOVERY_TIMEOUT_S
    )
    if is_correct and not IS_CONTROL:
        homes[0].restart_daemon("deny 0-65535 0.0.0.0/0 0-65535\n")
        is_correct = wait_until(lambda: nodes[0].has_status(is_dialable=False), DETECTION_TIMEOUT_S)
    mappings = [home.list_mappings() for home in homes]
    return Verdict(is_correct, f"{mappings=}, {[format_reachability(node) for node in nodes]}")


if __name__ == "__main__":
    run_long_check(check_restart)
