"""A loss that a node reports stays reported after it has copied its blocks to a volume that was mounted late.

One node has lost a certificate file, and another its tip. Control: no volume is mounted.
"""

import time
from pathlib import Path

from fault_support import IS_CONTROL
from harness import HEADER, Chain, Node, Verdict, require_condition, run_check, run_tool, wait_until

RECOVERY_TIMEOUT_S = 8


def read_after_mount(chain: Chain, lost_file_name: str, height: int) -> tuple[bool, str]:
    """Returns whether the block at `height` is whole or gets a 503, and a description of the response."""
    node = Node(chain.genesis_path)
    node.start_process().require_status().load_blocks(chain, chain.heights).stop_process()
    (node.data_directory / lost_file_name).unlink()
    node.start_process().require_status()
    require_condition(wait_until(lambda: node.get_status().get("local_error"), 10), "no local_error before the mount")
    if not IS_CONTROL:
        volume = Path(f"{node.data_directory}-volume")
        volume.mkdir()
        run_tool("mount", "--bind", volume, node.data_directory)
    time.sleep(RECOVERY_TIMEOUT_S)
    response = node.require_status().send_request("GET", f"/v1/blocks/{height}", timeout_s=45)
    has_certificate = response.status_code == 200 and response.body[HEADER.size : HEADER.size + 2] != b"\0\0"
    return (
        has_certificate or response.status_code == 503,
        f"without {lost_file_name}: {height=}, status_code={response.status_code}, {has_certificate=}, "
        f"{node.format_status('ready', 'local_error')}",
    )


def check_late_mount_forgets_losses() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1024).generate_history(300)
    results = [
        read_after_mount(chain, "headers/0000000000.certificates", 100),
        read_after_mount(chain, "headers/tip", 299),
    ]
    return Verdict(all(is_correct for is_correct, _ in results), "; ".join(text for _, text in results))


if __name__ == "__main__":
    run_check(check_late_mount_forgets_losses)
