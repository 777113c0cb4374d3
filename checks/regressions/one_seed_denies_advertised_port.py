"""A node with a correct `--advertise` address that three peers dial is dialable, although its seed cannot dial it.

A routing rule rejects the seed's connections to the node. A lying seed would send the same dial-back results.
With CISTERN_CONTROL=1, the node has no `--advertise`.
"""

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, run_tool, start_source_node, wait_until


def check_advertised_port() -> Verdict:
    chain = Chain().generate_history(5)
    seed = start_source_node(chain)
    node = Node(chain.genesis_path, [seed.listen_address])
    run_tool("ip", "rule", "add", "priority", "100", "lookup", "local")
    run_tool("ip", "rule", "del", "priority", "0")
    run_tool("ip", *f"rule add priority 10 from {seed.api_host} to {node.api_host} dport 7410 prohibit".split())
    node.start_process(*([] if IS_CONTROL else ["--advertise", node.listen_address]))
    node.require_status(45, is_dialable=False)
    for _ in range(3):
        Node(chain.genesis_path, [node.listen_address]).start_process()
    node.require_status(connected_peer_count=4)
    is_dialable = wait_until(lambda: node.has_status(is_dialable=True), 45)
    return Verdict(is_dialable, node.format_status("is_dialable", "connected_peer_count"))


if __name__ == "__main__":
    run_check(check_advertised_port)
