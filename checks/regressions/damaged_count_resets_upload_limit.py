"""A node stays within `--monthly-upload-limit` after one bit of `blobs/uploads` has flipped.

With CISTERN_CONTROL=1 the file is intact.
"""

from harness import Chain, Node, Verdict, damage_record, run_check
from operator_support import IS_CONTROL

LIMIT_BYTES = 20_000_000


def check_limit() -> Verdict:
    chain = Chain(body_bytes=1 << 19).generate_history(60)
    source, uploaded_bytes = Node(chain.genesis_path), []
    for _ in range(2):
        source.start_process("--monthly-upload-limit", LIMIT_BYTES).require_status().load_blocks(chain, chain.heights)
        Node(chain.genesis_path, [source.listen_address]).run_rebuild(timeout_s=5)
        uploaded_bytes.append(source.get_status()["uploaded_bytes"])
        source.stop_process()
        if not IS_CONTROL:
            damage_record(source.data_directory / "blobs/uploads")
    return Verdict(sum(uploaded_bytes) <= LIMIT_BYTES, f"{uploaded_bytes=}, {LIMIT_BYTES=}")


if __name__ == "__main__":
    run_check(check_limit)
