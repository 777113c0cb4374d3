"""Running `rebuild` commands of release 0.1.0 do not make a joiner's audit mark an epoch as saved.

One node keeps an epoch raw. It is down while three replacements join from the commands. It returns, and leaves 30 s
after the commands have exited. Requires CISTERN_PREVIOUS_BINARIES, the binary directory of commit 43f87ef. With
CISTERN_CONTROL=1 the commands are of the tested release.
"""

from pathlib import Path

from durability_support import IS_CONTROL, log_progress, require_nodes, start_nodes, summarize_statuses, wait_for_nodes
from fault_support import get_previous_binary_path
from harness import Chain, CustomCommandNode, Node, Verdict, require_condition, run_long_check, use_tmpfs, wait_for_exit

NODE_COUNT = 3
REBUILD_COUNT = 215
BODY_BYTES = 65_536
EPOCH_BLOCK_COUNT = 80
FIELD_NAMES = ("ready", "saved_height", "unsaved_epoch_count", "history_verification", "coverage_alarm")


@use_tmpfs()
def check_previous_rebuilds_pass_audits() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    chain.generate_history(EPOCH_BLOCK_COUNT + 2)
    old_nodes = [Node(chain.genesis_path)]
    seed_addresses = [node.listen_address for node in old_nodes]
    start_nodes(old_nodes, seed_addresses)
    old_nodes[0].load_blocks(chain, chain.heights[:-1])
    require_nodes(old_nodes, 90, slice_epoch_count=1, unsaved_epoch_count=1)

    clients = [CustomCommandNode(chain.genesis_path, seed_addresses) for _ in range(REBUILD_COUNT)]
    for index, client in enumerate(clients):
        if not IS_CONTROL:
            client.set_base_command(get_previous_binary_path())
        arguments = ("--until-height", chain.heights[-1], "--timeout-s", 400, "--slice-id", index)
        client.start_process(*arguments, subcommand="rebuild")
    require_nodes(clients, 150, slice_epoch_count=1)
    wait_for_nodes(clients, lambda status: status["unsaved_epoch_count"] == 0, 60)
    log_progress("the commands:", summarize_statuses(clients, "saved_height", "unsaved_epoch_count"))

    new_nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    old_nodes[0].stop_process()
    start_nodes(new_nodes, [*seed_addresses, clients[0].listen_address])
    require_nodes(new_nodes, 90, ready=True, slice_epoch_count=1)
    wait_for_nodes(new_nodes, lambda status: status["saved_height"] is not None or status["unsaved_epoch_count"], 200)
    log_progress("the replacements:", summarize_statuses(new_nodes, *FIELD_NAMES))
    start_nodes(old_nodes, [node.listen_address for node in new_nodes])
    old_nodes[0].load_blocks(chain, chain.heights[-1:])
    exit_codes = [wait_for_exit(client.process, 60) for client in clients]
    require_condition(None not in exit_codes, f"{exit_codes.count(None)} commands have not exited")
    wait_for_nodes(new_nodes, lambda status: status["unsaved_epoch_count"] == 1, 30)
    summary = summarize_statuses(new_nodes, *FIELD_NAMES)
    for node in old_nodes:
        node.stop_process()

    newcomer, output_path = Node(chain.genesis_path, [node.listen_address for node in new_nodes]), Path("output.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=20)
    comparison = chain.compare_file(output_path)
    is_unsaved = summary["saved_height"] == [(None, NODE_COUNT)]
    return Verdict(
        is_unsaved and result.exit_code == 0 and comparison.is_complete(len(chain.blocks)),
        f"the replacements after the commands had exited: {summary}; rebuild: {result}, {comparison}",
    )


if __name__ == "__main__":
    run_long_check(check_previous_rebuilds_pass_audits, 600)
