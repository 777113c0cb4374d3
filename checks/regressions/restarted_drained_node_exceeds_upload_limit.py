"""A node whose drain has ended stays within `--monthly-upload-limit` (P65), also after a restart.

With CISTERN_CONTROL=1 the node does not restart.
"""

from harness import Chain, Node, Verdict, get_binary_path, run_check, run_tool
from operator_support import IS_CONTROL

LIMIT_BYTES = 20_000_000
JOINER_COUNT = 5


def check_limit() -> Verdict:
    chain = Chain(body_bytes=1 << 17).generate_history(60)
    source = Node(chain.genesis_path).start_process("--monthly-upload-limit", LIMIT_BYTES).require_status()
    source.load_blocks(chain, chain.heights)
    successor = Node(chain.genesis_path, [source.listen_address]).start_process().require_status(ready=True)
    arguments = ("--api", source.api_address, "--successor", successor.listen_address, "--timeout-s", "30")
    run_tool(get_binary_path(), "drain", *arguments)
    successor.stop_process()
    if not IS_CONTROL:
        source.stop_process()
        source.start_process("--monthly-upload-limit", LIMIT_BYTES).require_status()
    bytes_after_drain = source.get_status()["monthly_uploaded_bytes"]
    for _ in range(JOINER_COUNT):
        Node(chain.genesis_path, [source.listen_address]).run_rebuild(timeout_s=5)
    uploaded_bytes = source.get_status()["monthly_uploaded_bytes"]
    last_line = source.read_log().splitlines()[-1]
    return Verdict(uploaded_bytes <= LIMIT_BYTES, f"{bytes_after_drain=}, {uploaded_bytes=}, {last_line=}")


if __name__ == "__main__":
    run_check(check_limit)
