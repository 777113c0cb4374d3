"""A node of a dense ledger that is upgraded before it has its certificates delivers no block without one.

The genesis file has no schedule, and the only seed that answers has stripped the certificates. One node keeps its
seeds. Two restart without any, one of them twice and with a damaged address book.
Requires the binary directory of 6f1e2f3 in CISTERN_RELEASED_BINARIES.
With CISTERN_CONTROL=1, the upgraded nodes have `interval = 1`.
"""

from pathlib import Path

from durability_support import IS_CONTROL, ValidatorChain
from harness import Verdict, count_missing_certificates, flip_bit, require_condition, run_check, wait_until
from released_versions import create_node

BLOCK_COUNT = 600
OBSERVATION_S = 60


def check_upgraded_joiner() -> Verdict:
    chain = ValidatorChain(block_interval_ms=600_000, body_bytes=4096).generate_history(BLOCK_COUNT)
    chain.has_schedule = False
    liar = create_node(chain, "6f1e2f3").start_process().require_status()
    response = liar.send_request("POST", "/v1/blocks", chain.encode_sparse_records(chain.heights, ()))
    require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    seed_addresses = [liar.listen_address, create_node(chain, None).listen_address]
    names = ("seeded", "seedless", "damaged")
    joiners = {Path(f"{name}.blocks"): create_node(chain, "6f1e2f3", seed_addresses) for name in names}
    for joiner in joiners.values():
        joiner.start_process().require_status(held_height=BLOCK_COUNT - 1).stop_process()

    chain.has_schedule = IS_CONTROL
    joiners[Path("seedless.blocks")].seed_addresses = []
    damaged = joiners[Path("damaged.blocks")]
    flip_bit(Path(damaged.data_directory, "blobs", "address-book"), 45)
    damaged.seed_addresses = []
    damaged.set_base_command().start_process().require_status()
    # This peer makes the node save a new address book, which records no seed.
    peer = create_node(chain, None, [damaged.listen_address]).start_process()
    peer.require_status(held_height=BLOCK_COUNT - 1).stop_process()
    damaged.stop_process()
    for output_path, joiner in joiners.items():
        joiner.set_base_command().start_process("--output", output_path).require_status()
    wait_until(
        lambda: any(joiner.has_status(delivered_height=BLOCK_COUNT - 1) for joiner in joiners.values()), OBSERVATION_S
    )
    missing_counts = {path.stem: count_missing_certificates(chain, path.read_bytes()) for path in joiners}
    return Verdict(not any(missing_counts.values()), f"{missing_counts=}")


if __name__ == "__main__":
    run_check(check_upgraded_joiner)
