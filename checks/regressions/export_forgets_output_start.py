"""A node needs no `--from-height` to continue its own output, also after an export from its data directory.

With CISTERN_CONTROL=1, the export uses another data directory.
"""

from harness import Chain, Node, Verdict, run_check, start_source_node, wait_until
from operator_support import IS_CONTROL


def check_restart_after_export() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=4096).generate_history(130)
    seed_addresses = [start_source_node(chain).listen_address]
    node = Node(chain.genesis_path, seed_addresses)
    node.start_process("--output", "service.blocks", "--from-height", 50).require_status(ready=True).stop_process()
    exporter = Node(chain.genesis_path, seed_addresses) if IS_CONTROL else node
    exporter.require_rebuild("--output", "export.blocks")
    node.start_process("--output", "service.blocks")
    wait_until(lambda: node.has_status(ready=True) or not node.is_running(), 20)
    return Verdict(node.has_status(ready=True), node.format_status("ready", "not_ready_reason"))


if __name__ == "__main__":
    run_check(check_restart_after_export)
