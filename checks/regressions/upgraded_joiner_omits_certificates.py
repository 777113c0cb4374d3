"""A node of a dense ledger that is upgraded before it has its certificates delivers no block without one.

The genesis file has no schedule, and the only seed that answers has stripped the certificates. Requires the binary
directory of 6f1e2f3 in CISTERN_RELEASED_BINARIES. With CISTERN_CONTROL=1, the upgraded node has `interval = 1`.
"""

from pathlib import Path

from durability_support import IS_CONTROL, ValidatorChain
from harness import Verdict, count_missing_certificates, require_condition, run_check, wait_until
from released_versions import create_node

BLOCK_COUNT = 600
OBSERVATION_S = 60


def check_upgraded_joiner() -> Verdict:
    chain = ValidatorChain(block_interval_ms=600_000, body_bytes=4096).generate_history(BLOCK_COUNT)
    chain.has_schedule = False
    liar = create_node(chain, "6f1e2f3").start_process().require_status()
    response = liar.send_request("POST", "/v1/blocks", chain.encode_sparse_records(chain.heights, ()))
    require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    joiner = create_node(chain, "6f1e2f3", [liar.listen_address, create_node(chain, None).listen_address])
    joiner.start_process().require_status(held_height=BLOCK_COUNT - 1).stop_process()

    chain.has_schedule, output_path = IS_CONTROL, Path("output.blocks")
    joiner.set_base_command().start_process("--output", output_path).require_status()
    wait_until(lambda: joiner.has_status(delivered_height=BLOCK_COUNT - 1), OBSERVATION_S)
    missing_count = count_missing_certificates(chain, output_path.read_bytes())
    return Verdict(missing_count == 0, f"{missing_count=}, {joiner.format_status('delivered_height')}")


if __name__ == "__main__":
    run_check(check_upgraded_joiner)
