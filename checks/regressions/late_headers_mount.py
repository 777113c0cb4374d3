"""Blocks that got a 200 before `headers/` was mounted are readable afterwards, or are reported as lost.

Control: the volume is mounted before the node starts.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, run_check, run_tool

VOLUME_HEIGHTS = range(10)
RECOVERY_TIMEOUT_S = 25


def check_late_headers_mount() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(20)
    node = Node(chain.genesis_path)
    node.start_process().require_status().load_blocks(chain, VOLUME_HEIGHTS).stop_process()
    mount_point = node.data_directory / "headers"
    volume = mount_point.rename(Path("volume"))
    mount_point.mkdir()

    if IS_CONTROL:
        run_tool("mount", "--bind", volume, mount_point)
    response = node.start_process().require_status().post_blocks(chain, chain.heights)
    if response.status_code != 200:
        return Verdict(True, f"the node acknowledged nothing before the mount: {response.status_code}")
    if not IS_CONTROL:
        run_tool("mount", "--bind", volume, mount_point)
    time.sleep(RECOVERY_TIMEOUT_S)
    node.stop_process()
    verify_exit_code = node.run_verify().exit_code
    node.start_process().require_status()
    status_codes = [node.send_request("GET", f"/v1/blocks/{height}").status_code for height in chain.heights]
    not_found_count = status_codes.count(404)
    return Verdict(
        not_found_count == 0,
        f"{not_found_count=} of {len(status_codes)} acknowledged blocks; {verify_exit_code=}; "
        f"{node.format_status('header_height', 'ready', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_late_headers_mount)
