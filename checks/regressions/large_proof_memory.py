"""One proof that is half as large as `--memory-limit` must keep a node within it.

The proof crosses 4,000 handovers of 100 validators. The control requests the proof of height 1.
"""

from pathlib import Path

from client_support import IS_CONTROL, VariableChain, create_validator_keys, read_peak_resident_bytes
from harness import Node, Verdict, get_binary_path, require_condition, run_long_check, run_tool

HANDOVER_COUNT = 4000
VALIDATOR_COUNT = 100
BODY_BYTES = 16_000
MEMORY_LIMIT_MIB = 64


def check_proof_memory() -> Verdict:
    chain = VariableChain(ledger="rotating", max_block_bytes=BODY_BYTES, validator_count=VALIDATOR_COUNT)
    start_time_ms = chain.compute_start_time_ms(HANDOVER_COUNT)
    for generation in range(1, HANDOVER_COUNT + 1):
        next_keys = [*chain.validator_keys[1:], *create_validator_keys(generation, 1)]
        chain.append_block(BODY_BYTES, start_time_ms, next_keys=next_keys)
    node = Node(chain.genesis_path).import_archive(chain.write_records(Path("archive"), chain.heights), 0)
    node.start_process("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB").require_status()
    response = node.send_request("GET", f"/v1/blocks/{1 if IS_CONTROL else chain.heights[-1]}/proof", timeout_s=120)
    require_condition(response.status_code == 200, f"the proof has the status code {response.status_code}")
    Path("proof").write_bytes(response.body)
    run_tool(get_binary_path(), "verify-proof", "--genesis", chain.genesis_path, "proof")
    peak_mib = read_peak_resident_bytes(node) >> 20
    return Verdict(peak_mib <= MEMORY_LIMIT_MIB, f"{peak_mib=}, {MEMORY_LIMIT_MIB=}, proof_bytes={len(response.body)}")


if __name__ == "__main__":
    run_long_check(check_proof_memory)
