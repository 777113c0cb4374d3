"""`node --archive` serves history at about the cost of reading it (P59, P6).

An archive's node of a CometBFT chain serves one epoch to a `rebuild`.
Its CPU time for the rebuild must be at most MAX_CPU_RATIO times that of a node with the same blocks raw.
With CISTERN_CONTROL=1 the node is posted the blocks instead of reading them from the archive.
"""

import json
import os
import re
import subprocess
import time
from pathlib import Path

from connector_support import CometChain, MockSource
from harness import Node, Verdict, blake3, get_binary_path, require_condition, run_long_check, use_tmpfs
from volunteer_support import IS_CONTROL, generate_key

MAX_CPU_RATIO = 5
EPOCH_BLOCK_COUNT, BLOCK_COUNT, MAX_BLOCK_BYTES = 7000, 7440, 1800
HANDOVER_INTERVAL = 180
GENESIS_PATH, ARCHIVE_PATH = Path("genesis.toml"), Path("archive.blocks")


def list_powers(index: int) -> dict[int, int]:
    """Returns the voting power of each key index that signs the block at `index`."""
    generation = index // HANDOVER_INTERVAL
    return dict.fromkeys(range(2 * generation, 2 * generation + 4), 10)


def write_history() -> None:
    chain = CometChain(list_powers(0), initial_height=5001, tip_index=BLOCK_COUNT - 1, interval_ms=600_000)
    for index in range(BLOCK_COUNT):
        chain.append_block([blake3(b"%d" % index).digest(800)], next_powers=list_powers(index + 1))
    source = MockSource(chain, MAX_BLOCK_BYTES)

    def run_connector(*arguments: str) -> bytes:
        command = [get_binary_path(), "cometbft", *arguments, "--rpc", source.address]
        return subprocess.check_output(command, stderr=subprocess.DEVNULL)

    limits = (f"--max-block-bytes={MAX_BLOCK_BYTES}", f"--mean-block-bytes={MAX_BLOCK_BYTES}")
    text = re.sub(r"\[coding\]\n(\w.*\n)*", "", run_connector("genesis", "--max-validator-count=4", *limits).decode())
    epoch_bytes = sum(len(block.body) for block in chain.blocks[:EPOCH_BLOCK_COUNT])
    GENESIS_PATH.write_text(
        f"{text}\n[coding]\nepoch_bytes = {epoch_bytes}\nslice_count = 200\nmin_saved_slices = 5\n"
        f"[manifests]\nkeys = {json.dumps([generate_key('0.key')])}\n"
    )
    ARCHIVE_PATH.write_bytes(run_connector("export", "--from-height=5001", f"--until-height={chain.tip_height}"))


def read_cpu_s(node: Node) -> float:
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_serving(*, has_archive: bool) -> tuple[float, float]:
    """Returns the server's CPU time and the wall time of one rebuild."""
    server = Node(GENESIS_PATH).start_process(*(["--archive", ARCHIVE_PATH] if has_archive else [])).require_status()
    if not has_archive:
        server.send_request("POST", "/v1/blocks", ARCHIVE_PATH.read_bytes())
    server.require_status(ready=True, missing_slice_count=0)
    start_cpu_s, start_time = read_cpu_s(server), time.monotonic()
    result = Node(GENESIS_PATH, [server.listen_address]).run_rebuild(timeout_s=120)
    require_condition(result.exit_code == 0, f"rebuild: {result}")
    times = round(read_cpu_s(server) - start_cpu_s, 2), round(time.monotonic() - start_time, 2)
    server.kill_process()
    return times


@use_tmpfs()
def check_serving_cost() -> Verdict:
    write_history()
    raw_cpu_s, raw_wall_s = measure_serving(has_archive=False)
    archive_cpu_s, archive_wall_s = measure_serving(has_archive=not IS_CONTROL)
    return Verdict(
        archive_cpu_s <= MAX_CPU_RATIO * max(raw_cpu_s, 0.2),
        f"{BLOCK_COUNT} blocks: {archive_cpu_s=}, {raw_cpu_s=}, {archive_wall_s=}, {raw_wall_s=}",
    )


if __name__ == "__main__":
    run_long_check(check_serving_cost)
