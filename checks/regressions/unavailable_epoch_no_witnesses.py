"""An unavailable epoch does not stop the output of later blocks that every node holds raw.

The only node with a slice of epoch 0 leaves. The others hold all later blocks, most of which have no certificate.
With CISTERN_CONTROL=1 epoch 0 is available.
"""

import time
from pathlib import Path

from durability_support import IS_CONTROL, ValidatorChain, require_nodes, start_nodes, write_archive
from harness import Node, Verdict, require_condition, run_long_check
from liar_support import declare_sparse_chain

NODE_COUNT = 8
EPOCH_BLOCK_COUNT = 128
BODY_BYTES = 65_536
REBUILD_TIMEOUT_S = 90


def check_unavailable_epoch_no_witnesses() -> Verdict:
    chain = ValidatorChain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(2 * EPOCH_BLOCK_COUNT + 30)
    declare_sparse_chain(chain)
    heights = chain.heights[EPOCH_BLOCK_COUNT:]
    source = Node(chain.genesis_path)
    if not IS_CONTROL:
        source.import_archive(write_archive(chain.encode_sparse_records(range(EPOCH_BLOCK_COUNT), ())), 0)
    source.start_process().require_status()
    records = chain.encode_sparse_records(chain.heights if IS_CONTROL else heights, ())
    response = source.send_request("POST", "/v1/blocks", records)
    require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    seed_addresses = [node.listen_address for node in nodes[:3]]
    start_nodes(nodes, [source.listen_address, *seed_addresses])
    require_nodes(nodes, 90, slice_epoch_count=1 + IS_CONTROL)
    time.sleep(5)
    source.delete_data()
    comparison = nodes[0].read_blocks(chain, heights)
    require_condition(comparison.is_complete(len(heights)), f"stream of {heights}: {comparison}")

    newcomer, output_path = Node(chain.genesis_path, seed_addresses), Path("output.blocks")
    arguments = ("--output", output_path, "--from-height", heights[0], "--until-height", heights[-1])
    result = newcomer.run_rebuild(*arguments, timeout_s=REBUILD_TIMEOUT_S)
    with output_path.open("rb") as file:
        comparison = chain.compare_stream(file, heights[0])
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(len(heights)),
        f"{NODE_COUNT} nodes hold heights {heights[0]} to {heights[-1]} raw; rebuild of them: {result}, {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_unavailable_epoch_no_witnesses)
