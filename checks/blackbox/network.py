"""Starts, signals and stops `cistern` processes, each on a loopback address in its own /24."""

import contextlib
import random
import signal
import socket
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from .events import EventWriter, Fault, FaultAction, OutputFile, Rebuild, UnexpectedExit, Verification
from .formats import StreamParser

RESERVATION_PORT = 19399
PEER_PORT = 19400
API_PORT = 19401
SEED_PEER_COUNT = 4
COMMAND_TIMEOUT_S = 300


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


class Node:
    """One data directory and its current process. One thread at a time may control it."""

    def __init__(self, environment: Environment, index: int, has_output: bool) -> None:
        self._environment = environment
        self._process: subprocess.Popen[bytes] | None = None
        self.index = index
        self.name = f"node{index}"
        self.address = environment.get_address(index)
        self.data_directory = environment.directory / "data" / self.name
        self.output_path = environment.directory / "data" / f"{self.name}.blocks" if has_output else None
        self._log_path = environment.directory / "logs" / f"{self.name}.log"
        self.state: Literal["stopped", "running", "paused"] = "stopped"
        self.is_damaged = False

    def log_fault(self, action: FaultAction, detail: str = "") -> None:
        self._environment.log.write_event(Fault(self.name, action, detail))

    def import_archive(self, archive: Path) -> None:
        if exit_code := self._run_command(["import", "--slice-id", str(self.index), str(archive)]):
            raise RuntimeError(f"import exited with code {exit_code}: see {self._log_path}")

    def verify_directory(self) -> None:
        self._environment.log.write_event(Verification(self.name, self._run_command(["verify"])))

    def start_process(self, seed_peers: list["Node"]) -> None:
        self.log_fault("start")
        self._process = self._spawn_command(["node", *self._get_node_arguments(seed_peers)])
        self.state = "running"

    def run_rebuild(self, seed_peers: list["Node"], timeout_s: int, is_rebuildable: bool) -> None:
        start_s = time.time()
        exit_code = self._run_command(["rebuild", "--timeout-s", str(timeout_s), *self._get_node_arguments(seed_peers)])
        assert self.output_path is not None
        last_log_line = self._log_path.read_text().splitlines()[-1]
        output = self._read_output(self.output_path)
        self._environment.log.write_event(Rebuild(start_s, is_rebuildable, exit_code, last_log_line, output))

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
            self._environment.log.write_event(self._read_output(self.output_path))

    def list_files(self) -> dict[Path, int]:
        """Returns each file's size in bytes. A running node may remove files meanwhile."""
        sizes = {}
        for path in sorted(self.data_directory.rglob("*")):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file():
                    sizes[path] = path.stat().st_size
        return sizes

    def _read_output(self, path: Path) -> OutputFile:
        return OutputFile(
            self.name, *self._environment.parser.parse_stream(path.read_bytes() if path.exists() else b"")
        )

    def _get_node_arguments(self, seed_peers: list["Node"]) -> list[str]:
        arguments = ["--slice-id", str(self.index)]
        arguments += ["--listen", f"{self.address}:{PEER_PORT}", "--api", f"{self.address}:{API_PORT}"]
        for peer in seed_peers:
            arguments += ["--peer", f"{peer.address}:{PEER_PORT}"]
        return arguments + (["--output", str(self.output_path)] if self.output_path else [])

    def _spawn_command(self, arguments: list[str]) -> subprocess.Popen[bytes]:
        paths = ["--genesis", str(self._environment.get_genesis_path()), "--data-dir", str(self.data_directory)]
        command = [str(self._environment.binary), arguments[0], *paths, *arguments[1:]]
        with self._log_path.open("ab") as log_file:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)

    def _run_command(self, arguments: list[str]) -> int:
        with self._spawn_command(arguments) as process:
            try:
                return process.wait(COMMAND_TIMEOUT_S)
            finally:
                process.kill()


class Network:
    def __init__(self, environment: Environment, node_count: int, output_indices: set[int]) -> None:
        self.environment = environment
        self.nodes = [Node(environment, index, index in output_indices) for index in range(node_count)]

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
