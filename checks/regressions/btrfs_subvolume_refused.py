"""A btrfs subvolume that /etc/fstab mounts at its own path counts as mounted, although it looks like a self-bind."""

from pathlib import Path

from harness import Chain, Node, Verdict, get_last_line, run_check, run_tool, wait_until
from recovery_support import DiskImage, mount_limited_tmpfs, run_command


def check_subvolume() -> Verdict:
    backing = mount_limited_tmpfs(Path("backing"), 300 << 20)
    image = DiskImage("btrfs", backing / "image", Path("root").absolute(), 200 << 20).mount()
    path = image.mount_path / "srv"
    run_tool("btrfs", "subvolume", "create", path)
    device = run_command(["findmnt", "-no", "SOURCE", image.mount_path]).output.strip()
    Path("fstab").write_text(f"{device} {path} btrfs subvol=/srv 0 0\n")
    run_tool("mount", "--bind", "fstab", "/etc/fstab")
    run_tool("mount", path)
    node = Node(Chain().genesis_path)
    node.data_directory = path / "data"
    node.start_process()
    wait_until(lambda: node.get_status() or not node.is_running(), 15)
    return Verdict(node.is_running(), get_last_line(node.read_log()))


if __name__ == "__main__":
    run_check(check_subvolume)
