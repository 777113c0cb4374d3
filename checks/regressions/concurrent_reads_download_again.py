"""Concurrent reads of pruned blocks must not download each block many times.

32 clients each read one block of 2 MB from a node with `--memory-limit 256MiB`, as fast as they can.
With CISTERN_CONTROL=1, they read one after another.
"""

import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from disk_support import IS_CONTROL
from harness import TESTNET_NODE_COUNT, Node, Verdict, get_binary_path, require_condition, run_long_check, wait_until

SCRIPT_TIMEOUT_S = 400
READ_COUNT = 32
PRUNED_BLOCK_COUNT = 390
MAX_DOWNLOAD_RATIO = 10


def create_network_node() -> Node:
    """Starts a network with three pruned epochs, and returns a new node of it."""
    Path("scenario.toml").write_text(
        f"timeout_s = {SCRIPT_TIMEOUT_S}\n"
        '[ledger]\nhistory_bytes = "850 MB"\nblock_bytes = "2 MB"\nlive_block_bytes = "1 KB"\n'
        'block_interval_ms = 5000\nepoch_bytes = "256 MiB"\n'
        f'[[group]]\nname = "holders"\ncount = {TESTNET_NODE_COUNT}\nstate = "stored"\n'
    )
    log_path = Path("testnet.log")
    command = [get_binary_path("cistern-testnet"), "up", "scenario.toml", "--work-dir", "testnet"]
    with log_path.open("wb") as log_file:
        subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def read_values(key: str) -> list[str]:
        return [line.split()[1] for line in log_path.read_text().split("\n")[:-1] if line.startswith(f"{key} ")]

    require_condition(wait_until(lambda: read_values("seed"), 150), "cistern-testnet printed no seed")
    return Node(Path(read_values("genesis")[0]), read_values("seed")[:1])


def check_downloaded_bytes() -> Verdict:
    node = create_network_node()
    result = node.run_rebuild(timeout_s=120)
    require_condition(result.exit_code == 0, f"rebuild: {result}")
    node.start_process("--memory-limit", "256MiB").require_status(60, ready=True)
    initial_bytes = node.get_status()["downloaded_bytes"]

    def read_block(height: int) -> int:
        command = ["curl", "--silent", "--fail", "--output", "/dev/null", "--write-out", "%{size_download}"]
        return int(subprocess.check_output([*command, f"http://{node.api_address}/v1/blocks/{height}"]))

    with ThreadPoolExecutor(1 if IS_CONTROL else READ_COUNT) as executor:
        read_bytes = sum(executor.map(read_block, random.Random(1).sample(range(PRUNED_BLOCK_COUNT), READ_COUNT)))
    download_ratio = (node.get_status()["downloaded_bytes"] - initial_bytes) / read_bytes
    return Verdict(download_ratio <= MAX_DOWNLOAD_RATIO, f"{read_bytes=}, {download_ratio=:.1f}")


if __name__ == "__main__":
    run_long_check(check_downloaded_bytes, SCRIPT_TIMEOUT_S)
