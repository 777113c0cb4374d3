"""A newcomer rebuilds from honest nodes, most of which once had a lying seed among three.

The lying seed is nearer than the honest ones. It sends valid shards of the certificate of height 0, which is part of
the header chain and of no honest bundle, and leaves. No honest node leaves.
With CISTERN_CONTROL=1 the liar makes the same claims, and sends no shard.
"""

from pathlib import Path

from durability_support import ValidatorChain, log_progress, require_nodes, summarize_statuses
from harness import Node, Verdict, require_condition, run_long_check, start_network
from shard_support import LyingSeed, encode_small_bundle

OLD_NODE_COUNT = 6
JOINER_COUNT = 10
BLOCK_COUNT = 300
READ_HEIGHT = 1


def check_checkpoint_shard_blocks_newcomers() -> Verdict:
    chain = ValidatorChain(block_interval_ms=600_000, body_bytes=16_384).generate_history(BLOCK_COUNT)
    # With a schedule, a node that lacks no certificate asks for no shard.
    chain.has_schedule = False
    old_nodes = [Node(chain.genesis_path) for _ in range(OLD_NODE_COUNT)]
    seed_addresses = start_network(old_nodes)
    response = old_nodes[0].send_request("POST", "/v1/blocks", chain.encode_sparse_records(chain.heights, ()))
    require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    require_nodes(old_nodes, 30, held_height=BLOCK_COUNT - 1)

    liar = LyingSeed(chain, [encode_small_bundle(chain, [0])], old_nodes[:2])
    joiners = [liar.start_joiner() for _ in range(JOINER_COUNT)]
    require_nodes(joiners, 30, ready=True)
    log_progress(summarize_statuses(joiners, "raw_certificate_count", "coded_certificate_count"))

    chain.has_schedule, chain.scheduled_heights = True, ()
    newcomer, output_path = Node(chain.genesis_path, seed_addresses), Path("output.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=60)
    comparison = chain.compare_file(output_path)
    response = old_nodes[0].send_request("GET", f"/v1/blocks/{READ_HEIGHT}", timeout_s=60)
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(BLOCK_COUNT) and response.status_code == 200,
        f"rebuild: {result}, {comparison}; GET on the node of the POST: status_code={response.status_code}",
    )


if __name__ == "__main__":
    run_long_check(check_checkpoint_shard_blocks_newcomers)
