"""P21 and P120: after `drain` exits 0 nothing is lost, and a third of the subnets can only waste bandwidth and time.

The leaving node is the seed of 40 honest nodes on slow links, which have dialed it. 20 further peers lie: they pass the
challenge of a default drain, never dial the node, and then delete their data. The honest nodes start after an earlier
drain has timed out. With CISTERN_CONTROL=1 they have another seed, so the leaving node dials them.
"""

import time

from durability_support import IS_CONTROL, log_progress, require_nodes, start_nodes, summarize_statuses
from harness import Chain, Node, Verdict, require_condition, run_long_check, run_tool, use_tmpfs, wait_until
from retention_support import run_drain

LIAR_COUNT = 20
HONEST_COUNT = 40
BLOCK_COUNT = 100
DRAIN_TIMEOUT_S = 60


def block_dials(sources: list[Node], target: Node) -> None:
    """Keeps `sources` from dialing `target`, which can still dial them."""
    run_tool("ip", "rule", "add", "priority", "1000", "lookup", "local")
    run_tool("ip", "rule", "delete", "priority", "0")
    for source in sources:
        selector = ("from", source.api_host, "to", target.api_host, "ipproto", "tcp", "dport", "7410")
        run_tool("ip", "rule", "add", "priority", "10", *selector, "prohibit")


@use_tmpfs()
def check_drain_beside_inbound_peers() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(BLOCK_COUNT)
    holder, *peers = [Node(chain.genesis_path) for _ in range(1 + LIAR_COUNT + HONEST_COUNT)]
    liars, honest_peers = peers[:LIAR_COUNT], peers[LIAR_COUNT:]
    holder.start_process().require_status().load_blocks(chain, chain.heights)
    start_nodes(liars, [holder.listen_address])
    require_nodes(liars, 60, held_height=chain.heights[-1], history_verified=True)
    block_dials(liars, holder)
    require_condition(run_drain(holder, honest_peers[:1], 1).exit_code == 3, "the first drain did not time out")
    seed = liars[0] if IS_CONTROL else holder
    start_nodes(honest_peers, [seed.listen_address], "--download-limit=20KB/s")
    time.sleep(3)
    result = run_drain(holder, [], DRAIN_TIMEOUT_S)
    log_progress(holder.format_status("outbound_peer_count"))
    log_progress(summarize_statuses(honest_peers, "held_height"), summarize_statuses(liars, "held_height"))
    if result.exit_code != 0:
        return Verdict(result.exit_code == 3, f"drain: {result}")
    for node in (*liars, holder):
        node.delete_data()
    for peer in honest_peers:
        peer.stop_process()
    start_nodes(honest_peers, [peer.listen_address for peer in honest_peers[:3]])
    wait_until(lambda: honest_peers[0].has_status(held_height=chain.heights[-1]), 30)
    comparison = honest_peers[0].read_blocks(chain, chain.heights)
    return Verdict(
        comparison.is_complete(BLOCK_COUNT),
        f"drain: {result}; an honest peer has {honest_peers[0].format_status('held_height')} of {BLOCK_COUNT} "
        f"confirmed blocks; stream: {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_drain_beside_inbound_peers, 300)
