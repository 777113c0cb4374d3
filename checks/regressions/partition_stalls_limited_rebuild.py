"""P5, P66 and guarantee 5: a rebuild with `--max-connections 64` continues after its link was down for 60 s.

All holders are honest, idle and in distinct subnets, and have 1.7 times the slices that an epoch needs. With
CISTERN_CONTROL=1 the link stays up.
"""

import subprocess
import time
from pathlib import Path

from durability_support import IS_CONTROL, log_progress
from harness import Node, Verdict, require_condition, run_long_check, run_tool, use_tmpfs, wait_for_exit, wait_until
from overload_support import create_chain, start_holders

HOLDER_COUNT, BODY_BYTES, EPOCH_BLOCK_COUNT, EPOCH_COUNT = 150, 256 << 10, 32, 3
OUTAGE_S, RECOVERY_TIMEOUT_S, BYTES_BEFORE_OUTAGE = 60, 120, 3_000_000


def drop_peer_packets(node: Node) -> None:
    rules = "".join(
        f"ip {direction} {node.api_host} tcp dport != {node.api_port} tcp sport != {node.api_port} drop\n"
        for direction in ("saddr", "daddr")
    )
    table = f"table ip outage {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


@use_tmpfs()
def check_rebuild() -> Verdict:
    chain = create_chain(BODY_BYTES, EPOCH_BLOCK_COUNT, EPOCH_COUNT * EPOCH_BLOCK_COUNT + 1)
    holders = start_holders(chain, "--raw-imports", "false", count=HOLDER_COUNT)
    joiner = Node(chain.genesis_path, [node.listen_address for node in holders[:3]])
    output_path = Path("output.blocks")
    options = ("--output", output_path, "--max-connections", 64, "--download-limit", "8Mbit/s")
    joiner.start_process(*options, subcommand="rebuild")
    has_started = wait_until(lambda: joiner.get_status().get("downloaded_bytes", 0) > BYTES_BEFORE_OUTAGE, 60)
    require_condition(has_started, f"the rebuild did not start: {joiner.format_status('downloaded_bytes')}")
    if not IS_CONTROL:
        drop_peer_packets(joiner)
        time.sleep(OUTAGE_S)
        run_tool("nft", "delete", "table", "ip", "outage")
    log_progress("the link is up:", joiner.format_status("verified_bytes"))
    started_at = time.monotonic()
    exit_code = wait_for_exit(joiner.process, RECOVERY_TIMEOUT_S)
    comparison = chain.compare_file(output_path)
    status = joiner.format_status("verified_bytes", "unavailable_height", "connected_peer_count")
    return Verdict(
        exit_code == 0 and comparison.is_complete(len(chain.blocks)),
        f"{exit_code=} after {time.monotonic() - started_at:.0f} s with the link up, {comparison}, {status}",
    )


if __name__ == "__main__":
    run_long_check(check_rebuild, 420)
