"""`history_verified` stays false on joiners that lack certificates while all of their seeds are down.

Three seeds hold all certificates and have slow uplinks. Two joiners have all bodies and a part of the certificates when
the seeds stop. With CISTERN_CONTROL=1 the second joiner stops before the seeds do.
"""

import time

from durability_support import IS_CONTROL, ValidatorChain, log_progress, require_nodes, start_nodes, summarize_statuses
from harness import Node, Verdict, require_condition, run_long_check, start_network, use_tmpfs, wait_until

SEED_COUNT = 3
JOINER_COUNT = 2
BLOCK_COUNT = 2100
SEED_WAIT_S = 30  # Unreached seeds count as claimants for the first 25 s.
OBSERVATION_S = 45
FIELD_NAMES = ("history_verification", "raw_certificate_count", "connected_peer_count")


@use_tmpfs()
def check_joiners_verify_each_other() -> Verdict:
    chain = ValidatorChain(validator_count=100, signature_count=67, body_bytes=512).generate_history(BLOCK_COUNT)
    seeds = [Node(chain.genesis_path) for _ in range(SEED_COUNT)]
    seed_addresses = start_network(seeds)
    for start in range(0, BLOCK_COUNT, 128):
        seeds[0].load_blocks(chain, chain.heights[start : start + 128])
    certificate_count = seeds[0].get_status()["raw_certificate_count"]
    require_nodes(seeds, 90, held_height=BLOCK_COUNT - 1, raw_certificate_count=certificate_count)
    for seed in seeds:
        seed.stop_process()
    start_nodes(seeds, seed_addresses, "--upload-limit", "50KB/s")

    joiners = [Node(chain.genesis_path) for _ in range(JOINER_COUNT)]
    start_nodes(joiners, seed_addresses)
    time.sleep(SEED_WAIT_S)
    require_nodes(joiners, 90, ready=True, held_height=BLOCK_COUNT - 1, history_verification="incomplete")
    log_progress("before the seeds stop:", summarize_statuses(joiners, *FIELD_NAMES))
    if IS_CONTROL:
        joiners.pop().stop_process()
    for seed in seeds:
        seed.stop_process()
    stop_time = time.monotonic()

    is_verified = wait_until(lambda: any(joiner.has_status(history_verified=True) for joiner in joiners), OBSERVATION_S)
    held_count = max(joiner.get_status()["raw_certificate_count"] for joiner in joiners)
    require_condition(held_count < certificate_count, "a joiner already has every certificate")
    return Verdict(
        not is_verified,
        f"{time.monotonic() - stop_time:.0f} s after the seeds stopped: {summarize_statuses(joiners, *FIELD_NAMES)}; "
        f"the seeds hold {certificate_count} certificates",
    )


if __name__ == "__main__":
    run_long_check(check_joiners_verify_each_other, 300)
