"""Helpers that the fork, manifest, start-up and migration regression scripts share.

`DiskImage` requires root, loop devices and the `mkfs` program of its file system.
"""

import errno
import io
import json
import os
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Self

from blake3 import blake3
from harness import (
    HEADER,
    SIGNATURE_ENTRY_BYTES,
    Chain,
    CommandResult,
    Node,
    get_binary_path,
    require_condition,
    run_tool,
)

IS_CONTROL = os.environ.get("CISTERN_CONTROL") == "1"
PREVIOUS_BINARIES_VARIABLE = "CISTERN_PREVIOUS_BINARIES"
EMPTY_CERTIFICATE = bytes(2)


def get_previous_binary_path() -> str:
    path = Path(os.environ.get(PREVIOUS_BINARIES_VARIABLE, ""), "cistern")
    require_condition(
        path.is_absolute() and path.is_file(),
        f"build commit 43f87ef, and set {PREVIOUS_BINARIES_VARIABLE} to its absolute binary directory",
    )
    return str(path)


def run_command(command: list[object], timeout_s: float = 60) -> CommandResult:
    """Runs `command`, and returns standard error followed by standard output."""
    try:
        result = subprocess.run(list(map(str, command)), capture_output=True, timeout=timeout_s, check=False)
    except subprocess.TimeoutExpired as error:
        return CommandResult(None, (error.stderr or b"").decode(errors="replace"))
    return CommandResult(result.returncode, (result.stderr + result.stdout).decode(errors="replace"))


def mount_limited_tmpfs(directory: Path, size_bytes: int) -> Path:
    directory.mkdir()
    run_tool("mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", directory)
    return directory


def fill_file_system(directory: Path) -> Path:
    """Appends to a file in `directory` until the file system returns ENOSPC, and returns that file's path."""
    path = directory / "filler"
    with path.open("ab", buffering=0) as file:
        for chunk_bytes in (1 << 20, 4096, 4096, 1):
            try:
                while True:
                    file.write(bytes(chunk_bytes))
            except OSError as error:
                require_condition(error.errno == errno.ENOSPC, f"cannot fill {directory}: {error}")
            run_tool("sync", "--file-system", directory)
    return path


class DiskImage:
    """A file system on a sparse image. The kernel detaches its loop device at the unmount."""

    def __init__(self, file_system: str, image_path: Path, mount_path: Path, size_bytes: int) -> None:
        self.image_path, self.mount_path = image_path, mount_path
        with image_path.open("wb") as file:
            file.truncate(size_bytes)
        run_tool(f"mkfs.{file_system}", "-q", image_path)
        mount_path.mkdir()

    def mount(self) -> Self:
        run_tool("mount", "-o", "loop", self.image_path, self.mount_path)
        return self

    def unmount(self) -> None:
        run_tool("umount", self.mount_path)


def create_fork(chain: Chain, fork_height: int, *, has_same_bodies: bool) -> Chain:
    """Returns a branch with as many blocks as `chain`. Its timestamps are 1 ms later from `fork_height` on."""
    fork = chain.create_fork(fork_height)
    if has_same_bodies:
        fork.branch_name = chain.branch_name
    for block in chain.blocks[fork_height:]:
        fork.append_block(block.timestamp_ms + 1)
    return fork


def encode_last_certified_records(chain: Chain, heights: range) -> bytes:
    """Encodes `heights` with a certificate only in the last record."""
    return b"".join(
        chain.blocks[height].header + EMPTY_CERTIFICATE + chain.get_body(height) for height in heights[:-1]
    ) + chain.encode_records(heights[-1:])


def parse_records(records: bytes) -> list[tuple[bytes, bytes, bytes]]:
    """Returns the header, the certificate and the body of each whole record."""
    stream, parsed = io.BytesIO(records), []
    while len(header := stream.read(HEADER.size)) == HEADER.size:
        certificate = stream.read(2)
        certificate += stream.read(int.from_bytes(certificate, "little") * SIGNATURE_ENTRY_BYTES)
        body_bytes = HEADER.unpack(header)[2]
        if len(body := stream.read(body_bytes)) == body_bytes:
            parsed.append((header, certificate, body))
    return parsed


def sign_manifests(chain: Chain, node: Node, validator_indices: Iterable[int], *arguments: object) -> CommandResult:
    command = [get_binary_path(), "sign-manifests", "--genesis", chain.genesis_path, "--api", node.api_address]
    for index in validator_indices:
        key_path = Path(f"validator-{index}.key")
        key_path.write_text(blake3(b"validator %d" % index).hexdigest())
        command += ["--key", key_path]
    return run_command([*command, *arguments])


def require_signatures(chain: Chain, node: Node, validator_indices: Iterable[int], *arguments: object) -> None:
    result = sign_manifests(chain, node, validator_indices, *arguments)
    require_condition(result.exit_code == 0, f"sign-manifests: {result}")


def get_manifest_progress(node: Node) -> dict[str, object]:
    response = node.send_request("GET", "/v1/manifests")
    return dict(json.loads(response.body)) if response.status_code == 200 else {}
