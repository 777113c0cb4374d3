"""`history_verified` stays false while a joiner lacks certificates that its seed holds.

One node holds all certificates and has a slow uplink. A joiner has all bodies and few certificates when the holder
stops. Trigger: the joiner restarts. With CISTERN_CONTROL=1 it keeps running.
"""

import time

from durability_support import IS_CONTROL, ValidatorChain
from harness import Node, Verdict, require_condition, run_long_check, use_tmpfs

BLOCK_COUNT = 2100


@use_tmpfs()
def check_history_verified() -> Verdict:
    chain = ValidatorChain(validator_count=100, signature_count=67, body_bytes=512).generate_history(BLOCK_COUNT)
    holder = Node(chain.genesis_path).start_process().require_status()
    for start in range(0, BLOCK_COUNT, 128):
        holder.load_blocks(chain, chain.heights[start : start + 128])
    certificate_count = holder.get_status()["raw_certificate_count"]
    holder.stop_process()
    holder.start_process("--upload-limit", "200KB/s").require_status(ready=True)
    joiner = Node(chain.genesis_path, [holder.listen_address]).start_process()
    joiner.require_status(90, ready=True, held_height=BLOCK_COUNT - 1)

    holder.stop_process()
    if not IS_CONTROL:
        joiner.stop_process()
        joiner.start_process().require_status(held_height=BLOCK_COUNT - 1)
    time.sleep(2)
    status = joiner.get_status()
    require_condition(status["raw_certificate_count"] < certificate_count, "the joiner already has every certificate")
    return Verdict(
        not status["history_verified"],
        f"{joiner.format_status('history_verified', 'raw_certificate_count')} of {certificate_count}",
    )


if __name__ == "__main__":
    run_long_check(check_history_verified)
