"""A node that has been ready answers 404 above its tip after the chain has stalled, also if no client saw it ready."""

import time

from harness import Chain, Node, Verdict, require_condition, run_check

BLOCK_INTERVAL_MS = 400
STALL_TIME_S = 20 * BLOCK_INTERVAL_MS / 1000


def check_stalled_chain() -> Verdict:
    chain = Chain(block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=1000).generate_history(5)
    node = Node(chain.genesis_path).start_process().require_status()
    require_condition(node.post_blocks(chain, chain.heights).status_code == 200, "the POST failed")
    time.sleep(STALL_TIME_S)
    require_condition(node.has_status(ready=False), "the node is still ready")
    status_code = node.send_request("GET", "/v1/blocks/5").status_code
    return Verdict(status_code == 404, f"{status_code=}")


if __name__ == "__main__":
    run_check(check_stalled_chain)
