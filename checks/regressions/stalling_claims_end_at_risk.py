"""Only an audit that verifies enough slices ends the verdict `at_risk` (P20, docs/monitoring.md).

An epoch is saved on 118 holders, and 110 are required. 18 leave, and an audit lowers `saved_height`. They return as
liars that send no droplet, and the node audits again. With CISTERN_CONTROL=1 they do not return.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from durability_support import IS_CONTROL, log_progress, require_nodes, start_nodes
from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    get_binary_path,
    get_unix_time_ms,
    import_distinct_slices,
    run_long_check,
    run_tool,
    update_schedule,
    use_tmpfs,
)

BODY_BYTES, EPOCH_BLOCK_COUNT = 100_000, 100
HONEST_COUNT, LIAR_COUNT, MIN_SAVED_SLICES = 100, 18, 110
STATUS_FIELDS = ("saved_height", "coverage_verdict", "live_slice_count", "coverage_alarm")


def start_stalling_liar(node: Node, seed_address: str) -> None:
    """Runs the data directory of `node` under `cistern-testnet`, with no response to a request for a droplet."""
    options = ("--listen", node.listen_address, "--api", node.api_address, "--peer", seed_address)
    arguments = [{"Unix": list(word.encode())} for word in node.build_command("node", *options)[1:]]
    behavior = {"kind": {"kind": "stall", "mode": "silence"}, "rate": 1.0}
    behavior |= {"after_s": 0.0, "after_bytes": 0, "after_progress": 0.0}
    profile = {"group": "liars", "seed": 1, "group_seed": 1, "scenario_seed": 0, "address": node.listen_address}
    profile |= {"rtt_ms": 0.0, "inbound": True, "hole_punch_fraction": 0.0, "has_link_faults": False}
    profile |= {"clock_offset_s": 0.0, "is_minting": True, "behaviors": [behavior], "shared_directory": "."}
    files = {
        "addresses": {"honest": [], "liars": [], "unused": []},
        "progress": {"start_unix_ms": get_unix_time_ms(), "joiners": {}},
        "coding": {"chain_id": None, "symbol_count": 1024, "epochs": [], "honest_slices": []},
        node.data_directory.name: {"runner_pid": os.getpid(), "arguments": arguments, "profile": profile},
    }
    for name, content in files.items():
        if not Path(f"{name}.json").exists():
            Path(f"{name}.json").write_text(json.dumps(content))
    command = [get_binary_path("cistern-testnet"), "node-process", f"{node.data_directory.name}.json"]
    with node.log_path.open("wb") as log_file:
        node.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=log_file)


def run_audit(node: Node) -> None:
    run_tool(get_binary_path(), "coverage", "--audit", "--timeout-s", "240", "--api", node.api_address)
    log_progress(node.format_status(*STATUS_FIELDS))


@use_tmpfs()
def check_verdict() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=BODY_BYTES * EPOCH_BLOCK_COUNT)
    chain.generate_history(EPOCH_BLOCK_COUNT + 1)
    genesis_path, coding_lines = Path("small.toml"), f"slice_count = 256\nmin_saved_slices = {MIN_SAVED_SLICES}\n"
    genesis_path.write_text(update_schedule(chain.genesis_path).read_text() + coding_lines)
    disable_raw_imports()
    holders = [Node(genesis_path) for _ in range(HONEST_COUNT + LIAR_COUNT)]
    import_distinct_slices(holders, chain.write_records(Path("archive.blocks"), chain.heights))
    seed_addresses = [holder.listen_address for holder in holders[:3]]
    start_nodes(holders, seed_addresses)
    node = Node(genesis_path).start_process("--slice-id", len(holders)).require_status()
    node.load_blocks(chain, chain.heights).stop_process()
    start_nodes([node], seed_addresses)
    node.require_status(180, saved_height=EPOCH_BLOCK_COUNT - 1, unsaved_epoch_count=0)
    time.sleep(10)

    liars = holders[HONEST_COUNT:]
    for liar in liars:
        liar.kill_process()
    run_audit(node)
    node.require_status(saved_height=None, coverage_verdict="at_risk")
    if not IS_CONTROL:
        for liar in liars:
            start_stalling_liar(liar, node.listen_address)
        require_nodes(liars, 60, slice_epoch_count=1)
    time.sleep(10)
    run_audit(node)
    return Verdict(node.has_status(saved_height=None, coverage_verdict="at_risk"), node.format_status(*STATUS_FIELDS))


if __name__ == "__main__":
    run_long_check(check_verdict, 900)
