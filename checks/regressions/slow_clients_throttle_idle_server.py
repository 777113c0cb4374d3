"""P6: newcomers with slow downlinks do not lower what a server with an idle uplink delivers to a fast one.

The server has an unlimited uplink, and its only peers are newcomers, as at the start of a network. Of these, 24 are
honest and have downlinks of 1 Mbit/s. Newcomers with unlimited links then fetch 35 MB each, one after another. All
nodes reach only the server. With CISTERN_CONTROL=1 the slow newcomers fetch from a second server, so the load on the
cores is the same.
"""

import time

from harness import Chain, Verdict, require_condition, run_long_check, use_tmpfs, wait_for_exit
from network_support import IS_CONTROL, PEER_PORT, HostNode, Namespace

SLOW_CLIENT_COUNT, FAST_CLIENT_COUNT = 24, 3
SLOW_DOWNLINK_RATE = "1mbit"
BLOCK_COUNT, BODY_BYTES, UNTIL_HEIGHT = 160, 250_000, 140
WARM_UP_S, REBUILD_TIMEOUT_S = 12, 20
STAR_RULES = """
table ip star {
    chain forward {
        type filter hook forward priority filter;
        ip saddr != { 198.18.0.2, 198.18.200.2 } ip daddr != { 198.18.0.2, 198.18.200.2 } drop;
    }
}
"""


@use_tmpfs()
def check_rebuilds() -> Verdict:
    backbone, seeds = Namespace(), [f"198.18.0.2:{PEER_PORT}"]
    backbone.load_rules(STAR_RULES)
    chain = Chain(body_bytes=BODY_BYTES).generate_history(BLOCK_COUNT)

    def create_nodes(prefix: str, first_index: int, node_count: int) -> list[HostNode]:
        indices = range(first_index, first_index + node_count)
        return [HostNode(backbone.attach_host(f"{prefix}.{index}"), chain.genesis_path, seeds) for index in indices]

    server = HostNode(backbone.attach_host("198.18.0"), chain.genesis_path)
    fast_clients = create_nodes("198.18", 1, FAST_CLIENT_COUNT)
    slow_clients = create_nodes("198.19", 0, SLOW_CLIENT_COUNT)
    for client in slow_clients:
        shaper = f"tbf rate {SLOW_DOWNLINK_RATE} burst 8kb latency 200ms"
        backbone.run_commands(f"tc qdisc add dev {client.host.gateway_device} root {shaper}")
    server.start_process("--memory-limit", "4GiB").require_status().load_blocks(chain, chain.heights)
    if IS_CONTROL:
        second_server = HostNode(backbone.attach_host("198.18.200"), chain.genesis_path)
        second_server.start_process("--memory-limit", "4GiB").require_status().load_blocks(chain, chain.heights)
        for client in slow_clients:
            client.seed_addresses = [f"198.18.200.2:{PEER_PORT}"]
    for client in slow_clients:
        client.start_process("--memory-limit", "256MiB", "--until-height", UNTIL_HEIGHT, subcommand="rebuild")
    time.sleep(WARM_UP_S)

    durations_s = []
    for client in fast_clients:
        started_at, uploaded_bytes = time.monotonic(), server.get_status()["uploaded_bytes"]
        client.start_process("--memory-limit", "1GiB", "--until-height", UNTIL_HEIGHT, subcommand="rebuild")
        exit_code = wait_for_exit(client.process, REBUILD_TIMEOUT_S)
        if exit_code is None:
            upload_bytes_per_s = (server.get_status()["uploaded_bytes"] - uploaded_bytes) / REBUILD_TIMEOUT_S
            return Verdict(
                False,
                f"after {REBUILD_TIMEOUT_S} s a fast client has {client.format_status('downloaded_bytes')}, and the "
                f"server has {upload_bytes_per_s=:.0f}; earlier rebuilds took {durations_s} s",
            )
        require_condition(exit_code == 0, f"a rebuild exited with code {exit_code}")
        durations_s.append(round(time.monotonic() - started_at, 1))
        client.delete_data()
        time.sleep(4)
    return Verdict(True, f"the rebuilds took {durations_s} s")


if __name__ == "__main__":
    run_long_check(check_rebuilds)
