"""A node whose drain has ended stays within `--monthly-upload-limit` (P65), also if no client has read that status.

`drain` exits 3 at its timeout, because the successor is not running yet. The drain then ends by itself.
With CISTERN_CONTROL=1 a client reads `GET /v1/drain` after that.
"""

import json
import signal
import time

from harness import Chain, Node, Verdict, require_condition, run_check
from maintenance_support import IS_CONTROL, run_drain

LIMIT_BYTES = 20_000_000
JOINER_COUNT = 4


def is_drained(node: Node) -> bool:
    return bool(json.loads(node.send_request("GET", "/v1/drain").body)["is_drained"])


def check_limit() -> Verdict:
    chain = Chain(body_bytes=1 << 17).generate_history(60)
    source = Node(chain.genesis_path).start_process("--monthly-upload-limit", LIMIT_BYTES).require_status()
    source.load_blocks(chain, chain.heights)
    successor = Node(chain.genesis_path, [source.listen_address])
    result = run_drain(source, [successor], 1)
    require_condition(result.exit_code == 3, f"drain without its successor: {result}")
    successor.start_process().require_status(held_height=59)
    time.sleep(20)
    require_condition(not IS_CONTROL or is_drained(source), "the drain has not ended")
    bytes_after_drain = source.get_status()["monthly_uploaded_bytes"]
    successor.process.send_signal(signal.SIGSTOP)
    for _ in range(JOINER_COUNT):
        Node(chain.genesis_path, [source.listen_address]).run_rebuild(timeout_s=3)
    successor.process.send_signal(signal.SIGCONT)
    uploaded_bytes = source.get_status()["monthly_uploaded_bytes"]
    observation = f"{bytes_after_drain=}, {uploaded_bytes=}, {is_drained(source)=}"
    return Verdict(uploaded_bytes <= LIMIT_BYTES, observation)


if __name__ == "__main__":
    run_check(check_limit)
