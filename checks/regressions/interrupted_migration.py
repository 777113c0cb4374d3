"""A directory of release 0.2.0 opens whole after a kill or a power loss at each sync or removal of its migration.

Requires `strace`, loop devices and CISTERN_RELEASED_BINARIES. It also migrates on a full tmpfs, ext4 and btrfs.
"""

import os
import shutil
from collections.abc import Iterator
from itertools import count
from pathlib import Path

from fault_support import parse_next_height
from harness import (
    Chain,
    CustomCommandNode,
    Node,
    Verdict,
    get_binary_path,
    get_unix_time_ms,
    list_superblock_copies,
    run_long_check,
    run_tool,
    wait_until,
)
from recovery_support import DiskImage, fill_file_system, mount_limited_tmpfs

BLOCK_COUNT = 705
BLOCK_INTERVAL_MS = 600_000
STATUS_FIELDS = ("slice_id", "node_key", "slice_epoch_count", "held_height")


def start_node(node: Node) -> Node:
    node.start_process()
    wait_until(lambda: node.get_status() or not node.is_running(), 30)
    return node


def read_state(node: Node) -> tuple[bytes, list[object]]:
    records, status = node.send_request("GET", f"/v1/blocks?from=0&until={BLOCK_COUNT - 1}").body, node.get_status()
    return records, [status.get(name) for name in STATUS_FIELDS]


class Migration:
    """A directory of the release, in which every `certificate_period`-th block has a certificate."""

    def __init__(self, certificate_period: int) -> None:
        self.chain = Chain(block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=16384, epoch_bytes=5 << 20)
        self.chain.has_schedule = False
        first_timestamp_ms = get_unix_time_ms() - BLOCK_COUNT * BLOCK_INTERVAL_MS
        for height in range(BLOCK_COUNT + 1):
            is_certified = height % certificate_period == 0 or height == BLOCK_COUNT
            self.chain.append_block(first_timestamp_ms, is_certified=is_certified)
        self.base = mount_limited_tmpfs(Path(f"base-{certificate_period}").absolute(), 1500 << 20)
        node = CustomCommandNode(self.chain.genesis_path)
        node.set_base_command(os.environ["CISTERN_RELEASED_BINARIES"] + "/cistern")
        node.data_directory = self.original = self.base / "original"
        node.start_process().require_status().load_blocks(self.chain, range(BLOCK_COUNT))
        self.expected_state = read_state(node.require_status(slice_epoch_count=2))
        node.stop_process()

    def list_errors(self, mount_path: Path, filler: Path | None = None) -> list[str]:
        """Starts a node on the volume, frees `filler`, and returns the names of the checks that fail."""
        node = Node(self.chain.genesis_path)
        node.data_directory = mount_path / "data"
        results = {"read": read_state(start_node(node)) == self.expected_state}
        if filler:
            node.kill_process()
            results["second read"] = read_state(start_node(node)) == self.expected_state
            filler.unlink()
            run_tool("sync", "-f", mount_path)
        else:
            results["local_error"] = node.has_status(local_error=None)
        results["POST"] = parse_next_height(node.post_blocks(self.chain, [BLOCK_COUNT])) == BLOCK_COUNT + 1
        node.stop_process()
        results["verify"] = node.run_verify().exit_code == 0
        if filler:
            results["last read"] = read_state(start_node(node))[0] == self.expected_state[0]
            node.stop_process()
        results["files"] = not (node.data_directory / "state").exists() and len(list_superblock_copies(node)) == 3
        return [name for name, is_correct in results.items() if not is_correct]

    def run_on_full_disks(self) -> Iterator[tuple[str, list[str]]]:
        for file_system, size_mib in (("tmpfs", 40), ("ext4", 48), ("btrfs", 200)):
            mount_path, image_path = self.base / file_system, self.base / f"{file_system}.image"
            if file_system == "tmpfs":
                mount_limited_tmpfs(mount_path, size_mib << 20)
            else:
                DiskImage(file_system, image_path, mount_path, size_mib << 20).mount()
            shutil.copytree(self.original, mount_path / "data")
            run_tool("sync", "-f", mount_path)
            fill_file_system(mount_path)
            yield f"full {file_system}", self.list_errors(mount_path, fill_file_system(mount_path))
            run_tool("umount", mount_path)

    def run_with_crashes(self, call: str) -> Iterator[tuple[str, list[str]]]:
        image = DiskImage("ext4", self.base / f"{call}.image", self.base / call, 40 << 20).mount()
        shutil.copytree(self.original, image.mount_path / "data")
        image.unmount()
        clean_path, device_path = self.base / "clean.image", self.base / "device.image"
        shutil.copy(image.image_path, clean_path)
        for call_index in count(1):
            shutil.copy(clean_path, image.image_path)
            image.mount()
            injection = ("-e", f"trace={call}", "-e", f"inject={call}:signal=KILL:when={call_index}")
            node = CustomCommandNode(self.chain.genesis_path)
            node.set_base_command("strace", "-D", "-f", "-o", os.devnull, *injection, get_binary_path())
            node.data_directory = image.mount_path / "data"
            has_started = start_node(node).is_running()
            node.kill_process()
            shutil.copy(image.image_path, device_path)
            yield f"kill at {call} {call_index}", self.list_errors(image.mount_path)
            image.unmount()
            device_path.rename(image.image_path)
            yield f"power loss at {call} {call_index}", self.list_errors(image.mount().mount_path)
            image.unmount()
            if has_started:
                return


def check_migrations() -> Verdict:
    results = []
    for migration in map(Migration, (1, 8)):
        results.extend(migration.run_on_full_disks())
        for call in ("fsync", "fdatasync", "unlinkat"):
            results.extend(migration.run_with_crashes(call))
    failures = [result for result in results if result[1]]
    return Verdict(not failures, f"{len(results)} cases, {failures=}")


if __name__ == "__main__":
    run_long_check(check_migrations, 1100)
