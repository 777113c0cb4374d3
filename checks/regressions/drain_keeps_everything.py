"""After a drain, the peers of a sole holder return every block and certificate. Two nodes cannot drain to each other.

The bodies are large enough to travel in pieces. The last case needs CISTERN_RELEASED_BINARIES, those of 0.2.0.
"""

import os
import subprocess
import time
from pathlib import Path

from durability_support import retire_node
from harness import Chain, Node, Verdict, get_binary_path, run_long_check, start_source_node, use_tmpfs


class ReleasedNode(Node):
    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        _, *options = super().build_command(subcommand, *arguments)
        return [f"{os.environ['CISTERN_RELEASED_BINARIES']}/cistern", *options]


def check_handover(chain: Chain, node_class: type[Node], is_named: bool) -> tuple[bool, str]:
    holder = start_source_node(chain)
    peers = [node_class(chain.genesis_path, [holder.listen_address]).start_process() for _ in range(3)]
    started_at = time.monotonic()
    retire_node(holder, peers[:1] if is_named else [])
    duration_s = time.monotonic() - started_at
    output_path = Path(f"{holder.data_directory}.blocks")
    newcomer = Node(chain.genesis_path, [peer.listen_address for peer in peers])
    newcomer.run_rebuild("--output", output_path, timeout_s=30)
    for peer in peers:
        peer.kill_process()
    is_complete = output_path.read_bytes() == chain.write_records(Path("expected.blocks"), chain.heights).read_bytes()
    return is_complete, f"{node_class.__name__}, {is_named=}: {duration_s:.1f} s, {is_complete=}"


def check_mutual_drain(chain: Chain) -> tuple[bool, str]:
    nodes = [start_source_node(chain) for _ in range(2)]
    command = [get_binary_path(), "drain", "--timeout-s=8"]
    processes = [
        subprocess.Popen([*command, "--api", node.api_address, "--successor", other.listen_address])
        for node, other in (nodes, nodes[::-1])
    ]
    exit_codes = [process.wait() for process in processes]
    return 3 in exit_codes, f"mutual: {exit_codes=}"


@use_tmpfs()
def check_drains() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=600_000, epoch_bytes=16 << 20)
    chain.has_schedule = False
    chain.generate_history(40)
    results = [check_handover(chain, Node, is_named) for is_named in (True, False)]
    results.append(check_mutual_drain(chain))
    if "CISTERN_RELEASED_BINARIES" in os.environ:
        results.append(check_handover(chain, ReleasedNode, True))
    return Verdict(all(is_correct for is_correct, _ in results), "; ".join(summary for _, summary in results))


if __name__ == "__main__":
    run_long_check(check_drains, 600)
