"""Blocks that got a 200 are not declared absent after `headers/tip` and the raw log of the tail are both lost.

Both copies of `holdings` still list the raw epoch. With CISTERN_CONTROL=1, only `headers/tip` is damaged.
"""

from harness import Chain, Verdict, flip_bit, list_files, run_check, start_source_node
from operator_support import IS_CONTROL

BLOCK_COUNT = 300


def check_lost_tail() -> Verdict:
    chain = Chain(epoch_bytes=257 * 65_536).generate_history(BLOCK_COUNT)
    node = start_source_node(chain)
    node.stop_process()
    flip_bit(node.data_directory / "headers" / "tip", 100)
    if not IS_CONTROL:
        list_files(node.data_directory / "raw", "*.log")[-1].unlink()
    node.start_process().require_status().stop_process()
    verify_result = node.run_verify()
    node.start_process().require_status()
    status_code = node.send_request("GET", f"/v1/blocks/{BLOCK_COUNT - 1}", timeout_s=15).status_code
    return Verdict(
        status_code == 503 and verify_result.exit_code == 1,
        f"GET of the last acknowledged block: {status_code}, {node.format_status('header_height', 'local_error')}; "
        f"verify: {verify_result}",
    )


if __name__ == "__main__":
    run_check(check_lost_tail)
