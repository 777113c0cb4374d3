"""`node --full-rebuild` refuses an output file that lacks certificates which the network keeps.

A node wrote the file before the network was given those certificates. With CISTERN_CONTROL=1, `rebuild` wrote it.
"""

from pathlib import Path

from fault_support import count_missing_in_file
from harness import Chain, Node, Verdict, omit_schedules, require_condition, run_check, wait_for_exit
from recovery_support import IS_CONTROL, encode_last_certified_records

BLOCK_COUNT = 100


def check_full_rebuild() -> Verdict:
    chain, output_path = Chain(body_bytes=1024).generate_history(BLOCK_COUNT), Path("output")
    seed = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(1))
    seed.send_request("POST", "/v1/blocks", encode_last_certified_records(chain, range(1, BLOCK_COUNT)))
    node = Node(chain.genesis_path, [seed.listen_address])
    if IS_CONTROL:
        node.require_rebuild("--output", output_path, "--allow-missing-certificates")
    else:
        node.start_process("--output", output_path, "--allow-missing-certificates").require_status(
            delivered_height=BLOCK_COUNT - 1
        ).stop_process()
    missing_count = count_missing_in_file(chain, output_path)
    require_condition(missing_count, "the output file lacks no certificate")
    seed.load_blocks(chain, chain.heights)
    exit_code = wait_for_exit(node.start_process("--full-rebuild", "--output", output_path).process, 15)
    return Verdict(
        exit_code == 1 and "without a certificate" in node.read_log(),
        f"{missing_count=}, {exit_code=}, {node.format_status('ready', 'history_verified', 'local_error')}",
    )


if __name__ == "__main__":
    omit_schedules()
    run_check(check_full_rebuild)
