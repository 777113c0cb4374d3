"""A rebuild ends although one host beside its two seeds claims another tip, and refuses each request for that header.

A fix of fork_slow_peer must keep this passing.
"""

from fault_support import pause_nodes, resume_nodes
from harness import Chain, Node, Verdict, require_condition, run_check, start_source_node, wait_for_exit
from mock_peer import HEADERS, Announcement, MockPeer, Parser, get_tip, start_task

EXIT_TIMEOUT_S = 70


class RefusingPeer(MockPeer):
    refusal_count = 0

    def handle_announcement(self) -> None:
        pass

    def handle_request(self, request_id: int, kind: int, _parser: Parser) -> None:
        self.refusal_count += kind == HEADERS
        self.send_refusal(request_id)


def check_rebuild_beside_false_tip() -> Verdict:
    chain = Chain(body_bytes=2000).generate_history(100)
    seeds = [start_source_node(chain) for _ in range(2)]
    pause_nodes(seeds)
    node = Node(chain.genesis_path, [seed.listen_address for seed in seeds])
    node.start_process("--output", "chain.blocks", subcommand="rebuild").require_status()
    liar = RefusingPeer("127.66.0.1")
    start_task(liar.connect(node.listen_address)).result()
    height, _, timestamp_ms = get_tip(chain, chain.heights[-1])
    liar.send_control(Announcement(tip=(height, bytes(32), timestamp_ms)).encode())
    resume_nodes(seeds)
    exit_code = wait_for_exit(node.process, EXIT_TIMEOUT_S)
    require_condition(liar.refusal_count, "the rebuild requested no header from the liar")
    return Verdict(exit_code == 0, f"{exit_code=}, {liar.refusal_count=}")


if __name__ == "__main__":
    run_check(check_rebuild_beside_false_tip)
