"""A rebuild succeeds if two of its three seeds are up, also if each seed's name has an unreachable IPv6 address.

Three nodes hold a chain in which most blocks have no certificate, and one of them stops. Trigger: each name resolves to
an IPv6 address too, to which this host has no route. With CISTERN_CONTROL=1 the names have only their IPv4 address.
"""

from pathlib import Path

from client_support import IS_CONTROL, VariableChain
from durability_support import require_nodes
from harness import Node, Verdict, isolate_resolver, run_check, start_network

BLOCK_COUNT = 300
BODY_BYTES = 2000


def check_rebuild() -> Verdict:
    chain = VariableChain(max_block_bytes=BODY_BYTES)
    start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
    for height in range(BLOCK_COUNT):
        chain.append_block(BODY_BYTES, start_time_ms, is_certified=height % 10 == 9)
    nodes = [Node(chain.genesis_path) for _ in range(3)]
    start_network(nodes)
    chain.post_records(nodes[0], chain.heights)
    require_nodes(nodes, 30, held_height=BLOCK_COUNT - 1, history_verified=True)
    nodes[2].stop_process()

    lines = [f"{node.api_host} seed-{index}.test\n" for index, node in enumerate(nodes)]
    if not IS_CONTROL:
        lines += [f"2001:db8:{index}::1 seed-{index}.test\n" for index in range(len(nodes))]
    isolate_resolver().write_text("".join(lines))
    newcomer = Node(chain.genesis_path, [f"seed-{index}.test:7410" for index in range(len(nodes))])
    output_path = Path("output.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=60)
    is_complete = output_path.read_bytes() == chain.encode_records(chain.heights)
    return Verdict(result.exit_code == 0 and is_complete, f"rebuild: {result}, {is_complete=}")


if __name__ == "__main__":
    run_check(check_rebuild)
