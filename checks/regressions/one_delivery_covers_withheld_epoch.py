"""P61, P10: neither `verify` nor a prune counts a holder for an epoch whose droplets it refuses.

150 holders are honest. 65 answer every sample, serve epoch 0, and refuse the droplets of epoch 1. Both forms of
`verify` must exit 3, and a node must keep epoch 1 raw. With CISTERN_CONTROL=1 they refuse the droplets of both epochs.
"""

from pathlib import Path

from durability_support import log_progress
from harness import Node, Verdict, get_binary_path, require_condition, run_long_check, use_tmpfs, wait_until
from operator_support import IS_CONTROL, run_command, start_scenario

HONEST_COUNT, COUNT_PER_LIE = 150, 65
WITHHELD_EPOCHS = [0, 1] if IS_CONTROL else [1]
LIES = (f'kind = "stall", mode = "busy", epochs = {WITHHELD_EPOCHS}, requests = ["droplets"]',)
UNSAVED_EXIT_CODE = 3
PRUNE_TIMEOUT_S = 60
SCENARIO = f"""
timeout_s = 600
[ledger]
history_bytes = "68 MB"
block_bytes = "80 KB"
live_block_bytes = "1 KB"
block_interval_ms = 5000
epoch_bytes = "32 MiB"
manifests = true
[[group]]
name = "honest"
count = {HONEST_COUNT}
state = "stored"
""" + "".join(
    f'[[group]]\nname = "liar-{index}"\ncount = {COUNT_PER_LIE}\nstate = "stored"\nbehaviors = [{{ {lie} }}]\n'
    for index, lie in enumerate(LIES)
)


@use_tmpfs()
def check_verdicts() -> Verdict:
    testnet, archive_path = start_scenario(SCENARIO, 180), Path("archive.blocks")
    result = testnet.create_node().run_rebuild("--output", archive_path, timeout_s=120)
    require_condition(result.exit_code == 0, f"rebuild: {result}")

    def run_verify(*arguments: str) -> int | None:
        options = ["--genesis", str(testnet.genesis_path), "--peer", testnet.seed_address]
        result = run_command([get_binary_path(), "verify", *options, *arguments], 180)
        log_progress("verify", *arguments, result)
        return result.exit_code

    exit_codes = [run_verify("--archive", str(archive_path)), run_verify("--network")]
    node = Node(testnet.genesis_path).start_process().require_status()
    response = node.send_request("POST", "/v1/blocks", archive_path.read_bytes())
    require_condition(response.status_code == 200, f"POST /v1/blocks: {response}")
    node.require_status(unsaved_epoch_count=2).stop_process()
    node.seed_addresses = [testnet.seed_address]
    node.start_process().require_status(ready=True)
    has_pruned = wait_until(lambda: node.has_status(unsaved_epoch_count=0), PRUNE_TIMEOUT_S)
    log_progress(node.format_status("unsaved_epoch_count", "saved_height"))
    expected = ([UNSAVED_EXIT_CODE] * 2, False)
    return Verdict((exit_codes, has_pruned) == expected, f"verify --archive and --network: {exit_codes}; {has_pruned=}")


if __name__ == "__main__":
    run_long_check(check_verdicts, 600)
