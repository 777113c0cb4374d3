"""One host that has visited each node once, and has left, does not stop every later rebuild.

It sends the 64 shards of a bundle whose only entry is the certificate of checkpoint 0, which any peer can download.
With CISTERN_CONTROL=1 it makes the same claim, and sends no shard.
"""

from pathlib import Path

from adopted_shard_blocks_read import send_bundle, start_sparse_network
from durability_support import summarize_statuses
from harness import Node, Verdict, run_long_check

# The Merkle nodes over the 960 Reed-Solomon recovery shards of the bundle of height 0.
UPPER_PATH = [
    bytes.fromhex("1254de4cfc26d635ea9d5008d009cb471906c319602039ad8403e74ba6bbdc8e"),
    bytes.fromhex("64683cb1ec52ab402f7abc22af94e56e8b843b45d1109ea12678e30e0ee8587d"),
    bytes.fromhex("0cadfc99980e60980170fb72e3418189b5905364775b176c3ce702519aa063ae"),
    bytes.fromhex("1e1944f8d27af7f2f43b7ec78ad3dfc54f66d86e19532bd6227b1769bce2f93c"),
]
REBUILD_TIMEOUT_S = 90


def check_adopted_shard_stops_rebuilds() -> Verdict:
    chain, nodes = start_sparse_network()
    send_bundle(chain, 0, UPPER_PATH, nodes)
    for node in nodes:
        node.stop_process()
        node.start_process().require_status(ready=True)
    newcomer, output_path = Node(chain.genesis_path, nodes[0].seed_addresses), Path("output.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=REBUILD_TIMEOUT_S)
    comparison = chain.compare_file(output_path)
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(len(chain.blocks)),
        f"after the host has left: {summarize_statuses(nodes, 'coded_certificate_count')}; "
        f"rebuild: {result}, {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_adopted_shard_stops_rebuilds)
