"""A drain ends while the chain seals epochs, and while a consumer follows the leaving node (docs/retiring.md).

Three followers of a fed node are drained in turn: to a quorum, to a named successor, and to one that starts only after
further epochs have been sealed. The successor must then have every body of each.
"""

import threading
import time

from harness import Chain, Node, Verdict, run_long_check, start_source_node, use_tmpfs
from maintenance_support import count_held_bodies, start_drain, wait_for_drain

BLOCK_INTERVAL_MS = 200
PEER_COUNT = 8
LATE_START_S = 20
DRAIN_TIMEOUT_S = 90


@use_tmpfs()
def check_drain_beside_live_chain() -> Verdict:
    chain = Chain(block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=131_072, epoch_bytes=6 << 20).generate_history(60)
    source, stop_event = start_source_node(chain), threading.Event()

    def post_blocks() -> None:
        while not stop_event.wait(BLOCK_INTERVAL_MS / 1000):
            chain.append_block()
            source.post_blocks(chain, chain.heights[-1:])

    poster = threading.Thread(target=post_blocks, daemon=True)
    poster.start()
    peers = [Node(chain.genesis_path, [source.listen_address]).start_process() for _ in range(PEER_COUNT)]
    late_successor = Node(chain.genesis_path, [source.listen_address])
    verdicts = []
    for node, successors in zip(peers, ([], peers[-1:], [late_successor]), strict=False):
        node.require_status(ready=True)
        path = "/v1/blocks?from=0&follow=true"
        threading.Thread(target=node.send_request, args=("GET", path, None, 300), daemon=True).start()
        started_at, process = time.monotonic(), start_drain(node, successors, DRAIN_TIMEOUT_S)
        if late_successor in successors:
            time.sleep(LATE_START_S)
            late_successor.start_process()
        result = wait_for_drain(process)
        duration_s = time.monotonic() - started_at
        node.kill_process()
        heights = chain.heights
        counts = [count_held_bodies(holder, chain, heights) for holder in (node, *(successors or [source]))]
        is_correct = result.exit_code == 0 and counts[1] >= counts[0]
        verdicts.append(Verdict(is_correct, f"exit_code={result.exit_code} after {duration_s:.0f} s, bodies: {counts}"))
    stop_event.set()
    poster.join()
    return Verdict(
        all(verdict.is_correct for verdict in verdicts), "; ".join(verdict.observation for verdict in verdicts)
    )


if __name__ == "__main__":
    run_long_check(check_drain_beside_live_chain, 600)
