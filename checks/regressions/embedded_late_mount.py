"""Blocks that an embedded node confirmed before the data volume was mounted are readable after the program restarts.

It needs `cargo build -p cistern-node --example embedded_api`, with the profile of the binary directory.
Control: the volume is mounted before the program starts.
"""

import subprocess
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, get_binary_path, run_check, run_tool, wait_for_exit

VOLUME_HEIGHTS = range(10)
RECOVERY_TIMEOUT_S = 15


def start_embedded_node(node: Node) -> None:
    arguments = [node.genesis_path, node.data_directory, node.listen_address, node.api_address]
    with node.log_path.open("wb") as log_file:
        command = [get_binary_path("examples/embedded_api"), *arguments]
        node.process = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log_file)
    node.require_status()


def check_embedded_late_mount() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(20)
    volume, mount_point = Path("volume"), Path("mount")
    volume.mkdir()
    mount_point.mkdir()
    node = Node(chain.genesis_path)
    node.data_directory = volume / "data"
    start_embedded_node(node)
    node.load_blocks(chain, VOLUME_HEIGHTS).process.communicate()

    node.data_directory = mount_point / "data"
    if IS_CONTROL:
        run_tool("mount", "--bind", volume, mount_point)
    start_embedded_node(node)
    response = node.post_blocks(chain, chain.heights)
    if response.status_code != 200:
        return Verdict(True, f"the node acknowledged nothing before the mount: {response.status_code}")
    if not IS_CONTROL:
        run_tool("mount", "--bind", volume, mount_point)
    wait_for_exit(node.process, RECOVERY_TIMEOUT_S)
    node.process.communicate()
    start_embedded_node(node)
    status_codes = [node.send_request("GET", f"/v1/blocks/{height}").status_code for height in chain.heights]
    unreadable_count = len(status_codes) - status_codes.count(200)
    return Verdict(
        unreadable_count == 0,
        f"{unreadable_count=} of {len(status_codes)} acknowledged blocks, status_codes={set(status_codes)}; "
        f"{node.format_status('header_height', 'ready', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_embedded_late_mount)
