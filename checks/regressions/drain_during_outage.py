"""Without `--successor`, the one peer that remains during an outage of the other three cannot end a drain.

That peer may be a liar. The drain ends once the others are back.
"""

import subprocess

from harness import Chain, Node, Verdict, get_binary_path, run_long_check, use_tmpfs


def run_drain(node: Node, timeout_s: int) -> int:
    command = [get_binary_path(), "drain", "--api", node.api_address, f"--timeout-s={timeout_s}"]
    return subprocess.run(command, check=False).returncode


@use_tmpfs()
def check_drain_during_outage() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(12)
    holder = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(2))
    peers = [Node(chain.genesis_path, [holder.listen_address]).start_process() for _ in range(4)]
    for peer in peers:
        peer.require_status(60, ready=True)
    holder.require_status(connected_peer_count=len(peers))
    for peer in peers[1:]:
        peer.stop_process()
    holder.load_blocks(chain, chain.heights[2:])
    outage_exit_code = run_drain(holder, 30)
    for peer in peers[1:]:
        peer.start_process()
    final_exit_code = run_drain(holder, 90)
    return Verdict((outage_exit_code, final_exit_code) == (3, 0), f"{outage_exit_code=}, {final_exit_code=}")


if __name__ == "__main__":
    run_long_check(check_drain_during_outage)
