"""Replacements that had one lying seed among three keep the raw certificates of a small network.

The lying seed is nearer than the honest ones. It claims to have pruned the certificates, sends valid shards of them,
and leaves. The old nodes are retired once the `history_verification` of all replacements is `bodies`.
With CISTERN_CONTROL=1 the liar makes the same claims, and sends no shard.
"""

from pathlib import Path

from durability_support import ValidatorChain, log_progress, require_nodes, summarize_statuses
from harness import Node, Verdict, require_condition, run_long_check, start_network
from shard_support import LyingSeed, encode_small_bundle

NODE_COUNT = 6
BLOCK_COUNT = 300
CERTIFIED_HEIGHTS = range(10, 110, 10)


def check_lying_seed_replaces_certificates() -> Verdict:
    chain = ValidatorChain(block_interval_ms=600_000, body_bytes=16_384).generate_history(BLOCK_COUNT)
    chain.scheduled_heights = {*CERTIFIED_HEIGHTS, chain.heights[-1]}
    old_nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    start_network(old_nodes)
    records = chain.encode_sparse_records(chain.heights, CERTIFIED_HEIGHTS)
    response = old_nodes[0].send_request("POST", "/v1/blocks", records)
    require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    require_nodes(old_nodes, 30, held_height=BLOCK_COUNT - 1, raw_certificate_count=len(CERTIFIED_HEIGHTS) + 1)

    liar = LyingSeed(chain, [encode_small_bundle(chain, CERTIFIED_HEIGHTS)], old_nodes[:2])
    joiners = [liar.start_joiner() for _ in old_nodes]
    require_nodes(joiners, 130, ready=True, history_verification="bodies")
    log_progress(summarize_statuses(joiners, "raw_certificate_count", "coded_certificate_count"))
    for node in old_nodes:
        node.delete_data()

    # A restart empties the node's cache of decoded certificates.
    joiners[0].stop_process()
    joiners[0].start_process().require_status(ready=True)
    newcomer, output_path = Node(chain.genesis_path, [joiners[0].listen_address]), Path("output.blocks")
    newcomer.start_process("--timeout-s", 45, "--output", output_path, subcommand="rebuild")
    response = joiners[0].send_request("GET", f"/v1/blocks/{CERTIFIED_HEIGHTS[0]}", timeout_s=60)
    exit_code = newcomer.process.wait(60)
    missing_heights = set(CERTIFIED_HEIGHTS) - set(chain.list_certified_heights(output_path.read_bytes()))
    is_read_correct = response.status_code == 200 and response.body == chain.encode_records(CERTIFIED_HEIGHTS[:1])
    return Verdict(
        is_read_correct and exit_code == 0 and not missing_heights,
        f"GET: status_code={response.status_code}; rebuild: {exit_code=}, {chain.compare_file(output_path)}, "
        f"{len(missing_heights)} of {len(CERTIFIED_HEIGHTS)} certificates are missing",
    )


if __name__ == "__main__":
    run_long_check(check_lying_seed_replaces_certificates)
