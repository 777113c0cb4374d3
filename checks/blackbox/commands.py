"""Runs the commands that use no node's data directory."""

import json
import subprocess
import time
from pathlib import Path
from typing import Any

from .client import send_request
from .events import Answer, ProofCheck, Read, Requirement
from .ledger import Ledger
from .network import API_PORT, COMMAND_TIMEOUT_S, Environment, Node, format_peer_arguments

GET_TIMEOUT_S = 6
REQUIRED_GET_TIMEOUT_S = 120
JSON_TIMEOUT_S = 60


def run_command(environment: Environment, *arguments: object, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
    """Appends the command line, the exit code and standard error to `logs/commands.log`."""
    command = [str(environment.binary), *map(str, arguments)]
    result = subprocess.run(command, input=stdin, capture_output=True, timeout=COMMAND_TIMEOUT_S)
    with (environment.directory / "logs" / "commands.log").open("ab") as log_file:
        log_file.write(f"{time.time():.3f} exit {result.returncode}: {command[1:]}\n".encode() + result.stderr)
    return result


def format_api_arguments(node: Node) -> list[str]:
    return ["--api", f"{node.address}:{API_PORT}"]


def format_network_arguments(environment: Environment, seed_peers: list[Node]) -> list[str]:
    return ["--genesis", str(environment.get_genesis_path()), *format_peer_arguments(seed_peers)]


def write_genesis(environment: Environment, name: str, content: str) -> Path:
    path = environment.directory / f"genesis-{name}.toml"
    path.write_text(content)
    return path


def fetch_json(node: Node, path: str) -> dict[str, Any]:
    """Returns an empty object if the response is not a complete 200."""
    response = send_request(node, path, JSON_TIMEOUT_S)
    return dict(json.loads(response.body)) if response.code == 200 and response.end == "clean" else {}


def read_with_command(
    environment: Environment,
    ledger: Ledger,
    seed_peers: list[Node],
    height: int,
    has_proof: bool,
    requirement: Requirement | None = None,
) -> None:
    """Logs `get --genesis --peer` as a read, with code 200 for exit code 0. `verify-proof` extracts a proof's body."""
    start_s = time.time()
    arguments = ["get", height, *format_network_arguments(environment, seed_peers), *["--proof"] * has_proof]
    result = run_command(
        environment, *arguments, "--timeout-s", REQUIRED_GET_TIMEOUT_S if requirement else GET_TIMEOUT_S
    )
    if result.returncode:
        failure = [result.returncode in (1, 3) and not requirement, len(result.stdout)]
        environment.log.write_event(Answer("a failed get writes nothing", f"{height=}", failure, [True, 0]))
    elif has_proof:
        arguments = ["verify-proof", "--genesis", environment.get_genesis_path(), "--height", height, "--body", "-"]
        result = run_command(environment, *arguments, stdin=result.stdout)
        has_true_body = result.stdout == ledger.get_block(height).body
        environment.log.write_event(ProofCheck("get", height, False, result.returncode, has_true_body))
    else:
        blocks, trailing_bytes = environment.parser.parse_stream(result.stdout)
        read = Read("get", start_s, 200, False, height, height, False, "clean", blocks, trailing_bytes, requirement)
        environment.log.write_event(read)
