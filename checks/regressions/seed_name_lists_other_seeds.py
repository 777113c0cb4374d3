"""An output has the certificates of two paused seeds, although the third seed's name also resolves to their addresses.

The set-up is that of steered_draw_omits_certificates.py. The third seed's name has two live addresses in one subnet.
With CISTERN_CONTROL=1 it has no others.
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
    use_tmpfs,
)
from liar_support import remove_optional_certificates
from steered_draw_omits_certificates import BLOCK_COUNT, HOLDER_COUNT, PAUSE_S, start_loaded_network

DENIER_COUNT = 20


@use_tmpfs()
def check_seed_name_lists_other_seeds() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1024).generate_history(BLOCK_COUNT)
    stripped_chain = remove_optional_certificates(chain)
    honest_seeds = start_loaded_network(chain, HOLDER_COUNT)[:2]
    first_ip = start_loaded_network(stripped_chain, DENIER_COUNT)[0].api_host
    second_ip = first_ip.removesuffix(".1") + ".2"
    second_host = Node(chain.genesis_path, listen_address=f"{second_ip}:7410")
    second_host.start_process().require_status().load_blocks(stripped_chain, chain.heights)
    listed_ips = [first_ip, second_ip, *(seed.api_host for seed in honest_seeds if not IS_CONTROL)]
    isolate_resolver().write_text("".join(f"{ip} liar.test\n" for ip in listed_ips))
    for seed in honest_seeds:
        seed.process.send_signal(signal.SIGSTOP)
        threading.Timer(PAUSE_S, seed.process.send_signal, [signal.SIGCONT]).start()

    newcomer = Node(chain.genesis_path, [*(seed.listen_address for seed in honest_seeds), "liar.test:7410"])
    output_path = Path("output.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=60)
    comparison = chain.compare_file(output_path)
    missing_count = count_missing_certificates(chain, output_path.read_bytes())
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(BLOCK_COUNT) and missing_count == 0,
        f"rebuild: {result}, {comparison}, {missing_count} certificates are missing",
    )


if __name__ == "__main__":
    omit_schedules()
    run_check(check_seed_name_lists_other_seeds)
