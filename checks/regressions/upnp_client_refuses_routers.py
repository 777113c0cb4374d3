"""A node maps port 7410 at the UPnP routers at which 0.3.0 does, keeps that port, and removes the entry at its exit.

Each router deviates from miniupnpd in one way. With CISTERN_CONTROL=1 none does.
"""

import re
import socket
import time

from gateway_support import GATEWAY_IP, PUBLIC_PREFIX, SSDP_PORT, Home, Internet, MockDevice, serve_datagrams
from harness import Verdict, run_check
from network_support import IS_CONTROL, PEER_PORT

VARIANTS = ("second_device", "doctype", "zero_entry", "replaced_description")
NO_SUCH_ENTRY = 714
ONLY_PERMANENT_LEASES = 725
# It includes the first check of the mapping, after 30 s.
OBSERVATION_TIME_S = 45


class VariantDevice(MockDevice):
    def __init__(self, home: Home, variant: str) -> None:
        super().__init__(home.router, GATEWAY_IP, self.add_entry)
        self.variant = variant
        self.entries: dict[int, int] = {}
        serve_datagrams(home.router, SSDP_PORT, self.answer_search)

    def answer_search(self, server: socket.socket, _: bytes, client: tuple[str, int]) -> None:
        if self.variant == "second_device":
            response = self.search_response.replace(b"InternetGatewayDevice", b"WFADevice")
            server.sendto(response.replace(b"/description", b"/wps"), client)
        server.sendto(self.search_response, client)

    def format_description(self) -> str:
        return ("<!DOCTYPE root>" if self.variant == "doctype" else "") + super().format_description()

    def add_entry(self, _: str, port: int, duration_s: int) -> int:
        if self.variant == "replaced_description" and duration_s:
            return ONLY_PERMANENT_LEASES
        self.entries[port] = duration_s
        return 0

    def run_action(self, path: str, action: str, body: str) -> tuple[int, str]:
        port = int(next(iter(re.findall(r"<NewExternalPort>(\d+)<", body)), 0))
        if action == "DeletePortMapping":
            self.entries.pop(port, None)
        if action != "GetSpecificPortMappingEntry":
            return super().run_action(path, action, body)
        if port in self.entries:
            values = ("192.168.0.2", PEER_PORT, "UPnP", self.entries[port])
        elif self.variant == "zero_entry":
            values = ("0.0.0.0", 0, "", 0)
        else:
            return 500, f"<Envelope><Body><errorCode>{NO_SUCH_ENTRY}</errorCode></Body></Envelope>"
        names = ("InternalClient", "InternalPort", "PortMappingDescription", "LeaseDuration")
        fields = "".join(f"<New{name}>{value}</New{name}>" for name, value in zip(names, values, strict=True))
        return 200, f"<Envelope><Body><{action}Response>{fields}</{action}Response></Body></Envelope>"


def check_variants() -> Verdict:
    internet, runs, failures = Internet(), [], []
    for index, variant in enumerate(VARIANTS, 1):
        home = Home(internet.backbone, f"{PUBLIC_PREFIX}.{index}", "UPnP")
        runs.append((variant, VariantDevice(home, "" if IS_CONTROL else variant), internet.start_node(home.hosts[0])))
    time.sleep(OBSERVATION_TIME_S)
    for variant, device, node in runs:
        mapped_port = node.get_status()["mapped_port"]
        node.stop_process()
        if mapped_port != PEER_PORT or device.entries:
            failures.append(f"{variant}: {mapped_port=}, remaining_entries={list(device.entries)}")
    return Verdict(not failures, "; ".join(failures) or f"{len(VARIANTS)} routers mapped and removed port {PEER_PORT}")


if __name__ == "__main__":
    run_check(check_variants)
