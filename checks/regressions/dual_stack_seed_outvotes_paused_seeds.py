"""An output has the certificates of two paused seeds, although the third seed has a key for each address family.

The set-up is that of steered_draw_omits_certificates.py, but each seed's name has an IPv4 and an IPv6 address.
With CISTERN_CONTROL=1 nothing listens at the third seed's IPv6 address.
"""

import signal
import threading
from pathlib import Path

from durability_support import IS_CONTROL
from harness import (
    Chain,
    Node,
    Verdict,
    count_missing_certificates,
    isolate_resolver,
    omit_schedules,
    run_check,
    run_tool,
    use_tmpfs,
)
from liar_support import remove_optional_certificates
from steered_draw_omits_certificates import BLOCK_COUNT, HOLDER_COUNT, PAUSE_S, start_loaded_network

DENIER_COUNT = 20


@use_tmpfs()
def check_dual_stack_seed_outvotes_paused_seeds() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1024).generate_history(BLOCK_COUNT)
    stripped_chain = remove_optional_certificates(chain)
    holders = start_loaded_network(chain, HOLDER_COUNT)
    seeds = [*holders[:2], start_loaded_network(stripped_chain, DENIER_COUNT)[0]]
    lines = []
    for index, seed in enumerate(seeds):
        run_tool("ip", "address", "add", f"fd00:{index}::1/128", "dev", "lo", "nodad")
        lines += [f"{address} seed-{index}.test\n" for address in (seed.api_host, f"fd00:{index}::1")]
    isolate_resolver().write_text("".join(lines))
    if not IS_CONTROL:
        ipv6_seed = Node(chain.genesis_path, listen_address="[fd00:2::1]:7410")
        ipv6_seed.start_process().require_status().load_blocks(stripped_chain, chain.heights)
    for holder in holders[:2]:
        holder.process.send_signal(signal.SIGSTOP)
        threading.Timer(PAUSE_S, holder.process.send_signal, [signal.SIGCONT]).start()

    seed_names = [f"seed-{index}.test:7410" for index in range(len(seeds))]
    newcomer, output_path = Node(chain.genesis_path, seed_names, listen_address="[::]:7409"), Path("output.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=60)
    comparison = chain.compare_file(output_path)
    missing_count = count_missing_certificates(chain, output_path.read_bytes())
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(BLOCK_COUNT) and missing_count == 0,
        f"rebuild: {result}, {comparison}, {missing_count} certificates are missing",
    )


if __name__ == "__main__":
    omit_schedules()
    run_check(check_dual_stack_seed_outvotes_paused_seeds)
