"""Concurrent reads of a chain with frequent handovers must keep the node within `--memory-limit`.

Control: the chain has no handover.
"""

from concurrent.futures import ThreadPoolExecutor

from client_support import IS_CONTROL, VariableChain, create_validator_keys, read_peak_resident_bytes
from harness import Node, Verdict, require_condition, run_long_check

VALIDATOR_COUNT = 255
BLOCK_COUNT = 514
READER_COUNT = 32
MEMORY_LIMIT_MIB = 64


def check_handover_read_memory() -> Verdict:
    chain = VariableChain(
        ledger="rotating", block_interval_ms=600_000, max_block_bytes=64_000, validator_count=VALIDATOR_COUNT
    )
    key_sets = [create_validator_keys(generation, VALIDATOR_COUNT) for generation in range(3)]
    start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
    for height in range(BLOCK_COUNT):
        chain.append_block(20_000, start_time_ms, next_keys=() if IS_CONTROL else key_sets[height % 3])
    node = Node(chain.genesis_path).start_process().require_status()
    chain.post_records(node, chain.heights)
    node.stop_process()
    node.start_process("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB").require_status(ready=True)

    def read_block(height: int) -> int | None:
        return node.send_request("GET", f"/v1/blocks/{height}", timeout_s=120).status_code

    with ThreadPoolExecutor(READER_COUNT) as executor:
        status_codes = set(executor.map(read_block, range(1, 512, 16)))
    require_condition(status_codes == {200}, f"expected status 200 for each read, got {status_codes}")
    peak_mib = read_peak_resident_bytes(node) >> 20
    return Verdict(peak_mib <= MEMORY_LIMIT_MIB, f"{peak_mib=} with {READER_COUNT} readers, under {MEMORY_LIMIT_MIB}")


if __name__ == "__main__":
    run_long_check(check_handover_read_memory)
