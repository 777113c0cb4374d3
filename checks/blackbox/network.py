"""Starts, signals and stops `cistern` processes. Each host has a loopback address in its own /24."""

import contextlib
import os
import random
import signal
import socket
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from .events import CommandExit, EventWriter, Fault, FaultAction, OutputFile, UnexpectedExit
from .formats import StreamParser

RESERVATION_PORT = 19399
PEER_PORT = 19400
API_PORT = 19401
RPC_PORT = 19398
SEED_PEER_COUNT = 4
COMMAND_TIMEOUT_S = 300
# Less than an epoch, so that blocks from the pipe also wait on disk.
IMPORT_MEMORY_LIMIT_BYTES = 1 << 20
ARCHIVE_CHECK_TIMEOUT_S = 5


@dataclass(frozen=True)
class Environment:
    binary: Path
    directory: Path
    log: EventWriter
    parser: StreamParser
    host_octet: int

    def get_genesis_path(self) -> Path:
        return self.directory / "genesis.toml"

    def get_address(self, index: int) -> str:
        return f"127.{201 + index // 256}.{index % 256}.{self.host_octet}"


def reserve_host_octet(reservation: socket.socket) -> int:
    """Binds `reservation`, so that concurrent runs use disjoint addresses."""
    for octet in range(1, 255):
        with contextlib.suppress(OSError):
            reservation.bind((f"127.200.0.{octet}", RESERVATION_PORT))
            return octet
    raise RuntimeError(f"port {RESERVATION_PORT} is in use on all of 127.200.0.0/24")


def format_peer_arguments(seed_peers: list["Node"]) -> list[str]:
    return [argument for peer in seed_peers for argument in ("--peer", peer.get_listen_address())]


class Node:
    """One data directory and its current process. One thread at a time may control it."""

    def __init__(self, environment: Environment, index: int, has_output: bool, host_index: int | None = None) -> None:
        """Nodes with the same `host_index` listen for peers on one IP address."""
        self._environment = environment
        self._process: subprocess.Popen[bytes] | None = None
        self.index = index
        self.name = f"node{index}"
        self.address = environment.get_address(index)
        self._peer_host = environment.get_address(index if host_index is None else host_index)
        self._peer_port = PEER_PORT if host_index is None else API_PORT + index
        self.data_directory = environment.directory / "data" / self.name
        self.output_path = environment.directory / "data" / f"{self.name}.blocks" if has_output else None
        self.log_path = environment.directory / "logs" / f"{self.name}.log"
        self.state: Literal["stopped", "running", "paused"] = "stopped"
        self.is_damaged = False
        self.genesis_path = environment.get_genesis_path()
        self.slice_id: int | None = index
        # Every start adds these flags and environment variables.
        self.extra_arguments: list[str] = []
        self.extra_variables: dict[str, str] = {}

    def get_listen_address(self) -> str:
        return f"{self._peer_host}:{self._peer_port}"

    def is_alive(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def get_process_id(self) -> int | None:
        process = self._process
        return process.pid if process else None

    def log_fault(self, action: FaultAction, detail: str = "") -> None:
        self._environment.log.write_event(Fault(self.name, action, detail))

    def import_archive(self, archive: Path) -> None:
        self.run_command("import of a file", ["import", "--slice-id", str(self.index), str(archive)], 0)

    def import_pipe(self, stream: bytes, corrupt_stream: bytes, kill_offset_bytes: int) -> None:
        """Imports `stream` after one import that is killed and one that must be refused."""
        arguments = ["import", "--slice-id", str(self.index), "--memory-limit", str(IMPORT_MEMORY_LIMIT_BYTES), "-"]
        with self.run_in_background(arguments, stdin=subprocess.PIPE) as process:
            assert process.stdin is not None
            process.stdin.write(stream[:kill_offset_bytes])
            process.stdin.flush()
        self.run_command("import of a corrupt stream", arguments, 1, corrupt_stream)
        self.run_command("import of a pipe", arguments, 0, stream)

    def verify_directory(self) -> None:
        self.run_command("verify of a directory that was never damaged", ["verify"], 0)

    def verify_archive(self, archive: Path, seed_peers: list["Node"], is_saved: bool) -> None:
        arguments = ["verify", "--archive", str(archive), *format_peer_arguments(seed_peers)]
        arguments += [] if is_saved else ["--timeout-s", str(ARCHIVE_CHECK_TIMEOUT_S)]
        self.run_command(f"verify --archive with {is_saved=}", arguments, 0 if is_saved else 3)

    def wait_for_halt(self, description: str, expected_exit_code: int, timeout_s: float = COMMAND_TIMEOUT_S) -> None:
        assert self._process is not None
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(timeout_s)
        self._process.kill()
        self._environment.log.write_event(CommandExit(self.name, description, self._process.wait(), expected_exit_code))
        self._process = None
        self.state = "stopped"

    def start_process(self, seed_peers: list["Node"], *arguments: str) -> None:
        self.log_fault("start", self._peer_host)
        self._process = self._spawn_command(["node", *self.get_node_arguments(seed_peers), *arguments])
        self.state = "running"

    def set_paused(self, is_paused: bool) -> None:
        assert self._process is not None
        self.log_fault("pause" if is_paused else "resume")
        self.state = "paused" if is_paused else "running"
        self._process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def stop_process(self, action: Literal["kill", "terminate"] = "kill") -> None:
        if self._process is None:
            return
        self.state = "stopped"
        has_exited = self._process.poll() is not None
        self._process.send_signal(signal.SIGKILL if action == "kill" else signal.SIGTERM)
        exit_code = self._process.wait(COMMAND_TIMEOUT_S)
        self._process = None
        # SIGTERM may arrive before the process has installed its handler.
        if has_exited or exit_code not in (0, -signal.SIGKILL, -signal.SIGTERM):
            self._environment.log.write_event(UnexpectedExit(self.name, exit_code))
        self.log_fault(action)
        if self.output_path:
            self._environment.log.write_event(self.read_output(self.output_path))

    def list_files(self) -> dict[Path, int]:
        """Returns each file's size in bytes, without the hole that a truncation under a running node leaves.

        A running node may remove files meanwhile.
        """
        sizes = {}
        for path in sorted(self.data_directory.rglob("*")):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file():
                    metadata = path.stat()
                    sizes[path] = min(metadata.st_size, metadata.st_blocks * 512)
        return sizes

    def read_output(self, path: Path) -> OutputFile:
        return OutputFile(
            self.name, *self._environment.parser.parse_stream(path.read_bytes() if path.exists() else b"")
        )

    def get_node_arguments(self, seed_peers: list["Node"]) -> list[str]:
        arguments = [*self.extra_arguments, *([] if self.slice_id is None else ["--slice-id", str(self.slice_id)])]
        arguments += ["--listen", self.get_listen_address(), "--api", f"{self.address}:{API_PORT}"]
        arguments += format_peer_arguments(seed_peers)
        return arguments + (["--output", str(self.output_path)] if self.output_path else [])

    @contextlib.contextmanager
    def run_in_background(
        self, arguments: list[str], stdin: int = subprocess.DEVNULL, stdout: int | None = None
    ) -> Iterator[subprocess.Popen[bytes]]:
        """Kills the process at the exit."""
        with self._spawn_command(arguments, stdin, stdout) as process:
            try:
                yield process
            finally:
                process.kill()

    def _spawn_command(
        self, arguments: list[str], stdin: int = subprocess.DEVNULL, stdout: int | None = None
    ) -> subprocess.Popen[bytes]:
        paths = ["--genesis", str(self.genesis_path)]
        paths += [] if arguments[:2] == ["verify", "--archive"] else ["--data-dir", str(self.data_directory)]
        command = [str(self._environment.binary), arguments[0], *paths, *arguments[1:]]
        with self.log_path.open("ab") as log_file:
            variables = os.environ | self.extra_variables
            return subprocess.Popen(command, stdin=stdin, stdout=stdout or log_file, stderr=log_file, env=variables)

    def run_command(self, description: str, arguments: list[str], expected_exit_code: int, stream: bytes = b"") -> None:
        with self.run_in_background(arguments, stdin=subprocess.PIPE) as process:
            process.communicate(stream, COMMAND_TIMEOUT_S)
        self._environment.log.write_event(CommandExit(self.name, description, process.returncode, expected_exit_code))


class Network:
    def __init__(self, environment: Environment, node_count: int, output_indices: frozenset[int]) -> None:
        self.environment = environment
        self.nodes = [Node(environment, index, index in output_indices) for index in range(node_count)]

    def add_host(self, identity_count: int) -> list[Node]:
        host_index = len(self.nodes)
        self.nodes += [Node(self.environment, host_index + i, False, host_index) for i in range(identity_count)]
        return self.nodes[host_index:]

    def get_running_nodes(self) -> list[Node]:
        return [node for node in self.nodes if node.state == "running"]

    def draw_seed_peers(self, generator: random.Random) -> list[Node]:
        running_nodes = self.get_running_nodes()
        return generator.sample(running_nodes, min(SEED_PEER_COUNT, len(running_nodes)))

    def start_nodes(self, nodes: list[Node], generator: random.Random) -> None:
        for node in nodes:
            node.start_process(self.draw_seed_peers(generator))

    def kill_nodes(self) -> None:
        for node in self.nodes:
            node.stop_process()
