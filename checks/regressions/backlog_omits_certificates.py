"""Followers deliver a backlog of new blocks with the certificates that came in the same POST. No fault is injected.

With CISTERN_CONTROL=1 the same blocks are posted in small requests, each after all nodes have delivered the last.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import sleep

from durability_support import IS_CONTROL, require_nodes
from harness import Chain, Node, Verdict, count_missing_certificates, require_condition, run_long_check, use_tmpfs

NODE_COUNT = 100
SEED_COUNT = 3
STREAM_COUNT = 10
OLD_BLOCK_COUNT = 10
NEW_BLOCK_COUNT = 1800
REQUEST_BLOCK_COUNT = 100 if IS_CONTROL else 600
# Longer than the 15 s after its first connection in which a node seeks further witnesses.
STARTUP_TIME_S = 20


@use_tmpfs()
def check_backlog_omits_certificates() -> Verdict:
    block_count = OLD_BLOCK_COUNT + NEW_BLOCK_COUNT
    chain = Chain(block_interval_ms=5000, body_bytes=1024).generate_history(block_count)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    output_paths = [Path(f"output-{index}.blocks") for index in range(NODE_COUNT)]
    for node, output_path in zip(nodes, output_paths, strict=True):
        node.seed_addresses = [seed.listen_address for seed in nodes[:SEED_COUNT]]
        node.start_process("--output", output_path)
    require_nodes(nodes, 30)
    nodes[-1].load_blocks(chain, range(OLD_BLOCK_COUNT))
    require_nodes(nodes, 60, delivered_height=OLD_BLOCK_COUNT - 1)

    stream_path = f"/v1/blocks?from=0&until={block_count - 1}&follow=true"
    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        streams = [executor.submit(node.send_request, "GET", stream_path, None, 90) for node in nodes[:STREAM_COUNT]]
        sleep(STARTUP_TIME_S)
        for first_height in range(OLD_BLOCK_COUNT, block_count, REQUEST_BLOCK_COUNT):
            heights = range(first_height, first_height + REQUEST_BLOCK_COUNT)
            nodes[-1].load_blocks(chain, heights)
            require_nodes(nodes, 60, delivered_height=heights[-1])
        responses = [stream.result() for stream in streams]
    require_condition(all(chain.compare_file(path).is_complete(block_count) for path in output_paths), "short output")
    output_counts = [count_missing_certificates(chain, path.read_bytes()) for path in output_paths]
    stream_counts = [count_missing_certificates(chain, response.body) for response in responses]
    return Verdict(
        not any(output_counts + stream_counts),
        f"{sum(map(bool, output_counts))} of {NODE_COUNT} outputs lack up to {max(output_counts)} of {block_count} "
        f"certificates; {sum(map(bool, stream_counts))} of {STREAM_COUNT} streams lack up to {max(stream_counts)}",
    )


if __name__ == "__main__":
    run_long_check(check_backlog_omits_certificates)
