"""A node confirms no block below an empty mount point of /etc/fstab, and starts once the volume is mounted.

Control: the volume is mounted before the node starts.
"""

from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, get_last_line, run_check, run_tool, wait_until


def check_late_mount_listed_in_fstab() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(20)
    volume, mount_point = Path("volume").resolve(), Path("mount").resolve()
    volume.mkdir()
    mount_point.mkdir()
    Path("fstab").write_text(f"{volume} {mount_point} none bind,nofail 0 0\n")
    run_tool("mount", "--bind", "fstab", "/etc/fstab")
    if IS_CONTROL:
        run_tool("mount", mount_point)
    node = Node(chain.genesis_path)
    node.data_directory = mount_point / "data"
    node.start_process()
    wait_until(lambda: node.get_status() or not node.is_running(), 10)
    is_confirmed = node.post_blocks(chain, chain.heights).status_code == 200
    node.stop_process()
    last_line = get_last_line(node.read_log())
    if not IS_CONTROL:
        run_tool("mount", mount_point)
    node.start_process().require_status()
    if not is_confirmed:
        node.load_blocks(chain, chain.heights)
    status_code = node.send_request("GET", "/v1/blocks/19").status_code
    return Verdict(status_code == 200, f"{is_confirmed=}, {status_code=}, {last_line=}")


if __name__ == "__main__":
    run_check(check_late_mount_listed_in_fstab)
