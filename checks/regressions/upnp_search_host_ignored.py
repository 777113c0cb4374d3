"""A node maps its port at a router that answers a search only if its `Host` header is the SSDP multicast address.

libupnp 1.8.4 does so, also for a unicast search. With CISTERN_CONTROL=1 the router accepts any `Host`.
"""

import re
import socket

from gateway_support import (
    GATEWAY_IP,
    PUBLIC_PREFIX,
    SSDP_PORT,
    Home,
    Internet,
    MockDevice,
    format_reachability,
    serve_datagrams,
)
from harness import Verdict, require_condition, run_check, wait_until
from network_support import IS_CONTROL

MULTICAST_HOST = b"239.255.255.250:1900"
MAPPING_TIMEOUT_S = 20


def check_search() -> Verdict:
    internet = Internet()
    home = Home(internet.backbone, f"{PUBLIC_PREFIX}.1", "UPnP")
    device = MockDevice(home.router, GATEWAY_IP, lambda *_: 0)
    hosts: set[bytes] = set()

    def answer_search(server: socket.socket, request: bytes, client: tuple[str, int]) -> None:
        values = re.findall(rb"(?im)^host:\s*(\S+)", request)
        hosts.update(values)
        if IS_CONTROL or MULTICAST_HOST in values:
            server.sendto(device.search_response, client)

    serve_datagrams(home.router, SSDP_PORT, answer_search)
    node = internet.start_node(home.hosts[0])
    is_correct = wait_until(lambda: node.get_status()["mapped_port"], MAPPING_TIMEOUT_S)
    require_condition(hosts, "the router received no search")
    return Verdict(is_correct, f"{hosts=}, {format_reachability(node)}")


if __name__ == "__main__":
    run_check(check_search)
