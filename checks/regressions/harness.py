"""Namespace isolation, chain generation and process control for the regression scripts.

Usage of each script: `python3 NAME.py BINARY_DIRECTORY`. The last output line starts with `PASS:` or `FAIL:`.
The exit code is 0 if the product behaves correctly, 1 if it does not, and 2 if the set-up failed.

Requires Linux, root or unprivileged user namespaces, `unshare`, `mount`, `ip`, and the Python packages `blake3` and
`cryptography`. All files are created in a temporary directory under TMPDIR. After a failure, the logs are copied to
the absolute path in CISTERN_LOG_DIRECTORY, if that is set.
"""

import contextlib
import copy
import hashlib
import http.client
import io
import itertools
import json
import os
import select
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO, NoReturn, Self

try:
    from blake3 import blake3
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
except ImportError as import_error:
    print(f"FAIL: set-up failed: {import_error}")
    sys.exit(2)

SCRIPT_TIMEOUT_S = 145
LONG_SCRIPT_TIMEOUT_S = 235
OLD_BINARIES_VARIABLE = "CISTERN_OLD_BINARIES"
ISOLATION_VARIABLE = "CISTERN_REGRESSION_ISOLATED"
LOG_DIRECTORY_VARIABLE = "CISTERN_LOG_DIRECTORY"
LOG_COPY_TIMEOUT_S = 5
RESULT_FILE_NAME = "result.json"
SCHEDULE_KEY = "certificates."
ERROR_EXIT_CODES = (1, 2, 3)
TESTNET_NODE_COUNT = 205

HEADER = struct.Struct("<QQI32s32s")
SIGNATURE_ENTRY_BYTES = 66
VALIDATOR_COUNT = 4
QUORUM_COUNT = 3


class SetupError(Exception):
    """A precondition of the check does not hold, so the product's behaviour was not evaluated."""


@dataclass(frozen=True)
class Verdict:
    is_correct: bool
    observation: str


def run_check(check: Callable[[], Verdict]) -> NoReturn:
    """Runs `check` in private network, mount and PID namespaces, prints the result and exits."""
    if os.environ.get(ISOLATION_VARIABLE) and os.getpid() == 1:
        work_directory = Path.cwd()
        exit_code, message = _evaluate_check(check)
        (work_directory / RESULT_FILE_NAME).write_text(json.dumps((exit_code, message)))
        if exit_code:
            _save_logs(work_directory)
        sys.stdout.flush()
        # When PID 1 exits, the kernel kills the other processes of its namespace, which are all its descendants.
        os._exit(0)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        exit_code, message = _execute_in_namespaces()
    except (SetupError, OSError, KeyboardInterrupt) as error:
        exit_code, message = 2, f"set-up failed: {str(error) or 'interrupted'}"
    print("FAIL:" if exit_code else "PASS:", " ".join(message.split()))
    sys.exit(exit_code)


def _execute_in_namespaces() -> tuple[int, str]:
    require_condition(len(sys.argv) == 2, f"usage: python3 {Path(sys.argv[0]).name} BINARY_DIRECTORY")
    script_path, binary_directory = (Path(argument).resolve() for argument in sys.argv)
    require_condition((binary_directory / "cistern").is_file(), f"{binary_directory} contains no cistern binary")
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if os.getuid() != 0:
        command.append("--map-root-user")
    command += [sys.executable, "-B", str(script_path), str(binary_directory)]
    with tempfile.TemporaryDirectory(prefix="cistern-regression-", ignore_cleanup_errors=True) as work_directory:
        environment = {**os.environ, ISOLATION_VARIABLE: "1", "TMPDIR": work_directory, "NO_PROXY": "*"}
        environment.pop("RUST_LOG", None)
        process = subprocess.Popen(command, cwd=work_directory, env=environment, stdin=subprocess.DEVNULL)
        try:
            exit_code = wait_for_exit(process, SCRIPT_TIMEOUT_S)
        finally:
            process.kill()
            process.wait()
        if exit_code is None:
            _save_logs(Path(work_directory))
        require_condition(exit_code is not None, f"the script exceeded its timeout of {SCRIPT_TIMEOUT_S} s")
        result_path = Path(work_directory, RESULT_FILE_NAME)
        require_condition(result_path.exists(), f"unshare exited with code {exit_code} and no result")
        result_code, message = json.loads(result_path.read_text())
        return result_code, message


def _save_logs(work_directory: Path) -> None:
    """Copies the logs under `work_directory`. A thread does so, because a script may have left a hung mount there."""
    log_directory = os.environ.get(LOG_DIRECTORY_VARIABLE)
    if not log_directory:
        return

    def copy_logs() -> None:
        for pattern in ("*.log", "tmpfs/*.log", "testnet/**/*.log", "tmpfs/testnet/**/*.log"):
            for path in work_directory.glob(pattern):
                target_path = Path(log_directory, Path(sys.argv[0]).stem, path.relative_to(work_directory))
                target_path.parent.mkdir(parents=True, exist_ok=True)
                with contextlib.suppress(OSError):
                    shutil.copyfile(path, target_path)

    thread = threading.Thread(target=copy_logs, daemon=True)
    thread.start()
    thread.join(LOG_COPY_TIMEOUT_S)


def _evaluate_check(check: Callable[[], Verdict]) -> tuple[int, str]:
    try:
        run_tool("ip", "link", "set", "lo", "up")
        verdict = check()
    except Exception as error:
        traceback.print_exc()
        return 2, f"set-up failed: {error if isinstance(error, SetupError) else repr(error)}"
    return (0 if verdict.is_correct else 1), verdict.observation


def require_condition(condition: object, message: str) -> None:
    """Raises `SetupError` with `message` unless `condition` is true."""
    if not condition:
        raise SetupError(message)


def wait_until(predicate: Callable[[], object], timeout_s: float) -> bool:
    """Polls `predicate`, and returns whether it became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(0.1)
    return True


def wait_for_exit(process: subprocess.Popen[bytes], timeout_s: float) -> int | None:
    """Returns the exit code, or `None` if `process` is still running after `timeout_s`."""
    try:
        return process.wait(timeout_s)
    except subprocess.TimeoutExpired:
        return None


@dataclass(frozen=True)
class CommandResult:
    """`exit_code` is negative after a signal, and `None` after a timeout."""

    exit_code: int | None
    output: str

    def __str__(self) -> str:
        return f"exit_code={self.exit_code}, last_line={get_last_line(self.output)!r}"


def get_last_line(text: str) -> str:
    return text.strip().rpartition("\n")[2][:200]


def get_binary_path(name: str = "cistern") -> str:
    return str(Path(sys.argv[1], name))


def run_tool(*arguments: str | Path) -> None:
    """Runs a set-up command, and raises `SetupError` if it fails."""
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    require_condition(result.returncode == 0, f"{arguments[0]} exited with code {result.returncode}: {result.stderr}")


def isolate_resolver() -> Path:
    """Restricts name resolution in the mount namespace to an empty hosts file, and returns that file's path."""
    contents = {"hosts": "", "nsswitch.conf": "hosts: files\n", "resolv.conf": "nameserver 127.0.0.1\n"}
    for name, content in contents.items():
        Path(name).write_text(content)
        run_tool("mount", "--bind", name, Path("/etc", name))
    return Path("hosts")


def hash_file(path: Path) -> str | None:
    """Returns the SHA-256 digest of `path`, or `None` if it does not exist."""
    if not path.exists():
        return None
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def list_files(directory: Path, pattern: str = "*") -> list[Path]:
    return sorted(path for path in directory.rglob(pattern) if path.is_file())


def find_content(directory: Path, content: bytes) -> tuple[Path, int] | None:
    """Returns the path and offset of the first occurrence of `content` in a file under `directory`."""
    for path in list_files(directory):
        try:
            offset = path.read_bytes().find(content)
        except FileNotFoundError:
            continue
        if offset >= 0:
            return path, offset
    return None


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        original_byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([original_byte ^ 1]), offset)


def get_unix_time_ms() -> int:
    return time.time_ns() // 1_000_000


@dataclass(frozen=True)
class Block:
    """The body is derived from `body_seed` on demand, so that a large chain is not held in memory."""

    header: bytes
    certificate: bytes
    timestamp_ms: int
    body_seed: bytes


@dataclass(frozen=True)
class StreamComparison:
    """The number of leading records that match the chain, and the first error after them."""

    valid_record_count: int
    error: str | None

    def is_complete(self, expected_count: int) -> bool:
        return self.error is None and self.valid_record_count >= expected_count

    def __str__(self) -> str:
        return f"valid_record_count={self.valid_record_count}, stream_error={self.error!r}"


class ScheduledChain:
    """A chain whose certificate schedule is written to its genesis file before each command.

    The schedule has every certificate of `blocks`, and the multiples of `future_certificate_interval` after them. With
    `has_schedule` false, the genesis file declares none.
    """

    blocks: list[Any]
    genesis_path: Path
    has_schedule = True
    # If set, the schedule has only these of `blocks`.
    scheduled_heights: Container[int] | None = None
    future_certificate_interval = 1

    def register_genesis(self, genesis_path: Path) -> None:
        self.genesis_path = genesis_path
        _scheduled_chains[genesis_path] = self

    def format_schedule(self) -> str:
        if not self.has_schedule:
            return ""
        flags = "".join("1" if len(block.certificate) > 2 else "0" for block in reversed(self.blocks))
        if self.scheduled_heights is not None:
            flags = "".join(str(int(height in self.scheduled_heights)) for height in reversed(range(len(flags))))
        if not flags or ("0" not in flags and self.future_certificate_interval == 1):
            return f"{SCHEDULE_KEY}interval = {self.future_certificate_interval}\n"
        bitmap = int(flags, 2).to_bytes((len(flags) + 7) // 8, "little")
        past = f'{{ from_height = 0, bitmap = "{bitmap.hex()}" }}'
        future = f"{{ from_height = {len(flags)}, interval = {self.future_certificate_interval} }}"
        return f"{SCHEDULE_KEY}schedule = [{past}, {future}]\n"


def omit_schedules() -> None:
    """Declares no schedule. A POST may then omit certificates, which every other node still awaits."""
    ScheduledChain.has_schedule = False


_scheduled_chains: dict[Path, ScheduledChain] = {}
_genesis_lock = threading.Lock()


def _copy_genesis(source_path: Path, target_path: Path, schedule: str) -> Path:
    """Atomically writes `source_path` to `target_path`, with the line `schedule` instead of its own schedule."""
    with _genesis_lock:
        lines = source_path.read_text().splitlines(keepends=True)
        text = schedule + "".join(line for line in lines if not line.startswith(SCHEDULE_KEY))
        if not target_path.exists() or target_path.read_text() != text:
            temporary_path = target_path.with_suffix(".new")
            temporary_path.write_text(text)
            temporary_path.replace(target_path)
    return target_path


def update_schedule(genesis_path: Path) -> Path:
    """Writes the present schedule of the chain of `genesis_path`, if it has one, and returns `genesis_path`."""
    chain = _scheduled_chains.get(genesis_path)
    return _copy_genesis(genesis_path, genesis_path, chain.format_schedule()) if chain else genesis_path


def write_released_genesis(genesis_path: Path) -> Path:
    """Returns a copy of `genesis_path` without the schedule, which released builds refuse."""
    return _copy_genesis(genesis_path, genesis_path.with_suffix(".released.toml"), "")


class Chain(ScheduledChain):
    """A chain of the reference ledger whose bodies all have `body_bytes` bytes. Writes its genesis file."""

    def __init__(
        self, *, block_interval_ms: int = 60_000, body_bytes: int = 65_536, epoch_bytes: int = 256 << 20
    ) -> None:
        self.block_interval_ms = block_interval_ms
        self.body_bytes = body_bytes
        self.blocks: list[Block] = []
        self.branch_name = "main"
        self.validator_keys = [
            Ed25519PrivateKey.from_private_bytes(blake3(b"validator %d" % index).digest())
            for index in range(VALIDATOR_COUNT)
        ]
        public_keys = [key.public_key().public_bytes_raw() for key in self.validator_keys]
        network = "regression"
        self.chain_id = blake3(
            b"cistern/chain/v1"
            + struct.pack("<I", len(network))
            + network.encode()
            + struct.pack("<QIH", block_interval_ms, body_bytes, VALIDATOR_COUNT)
            + b"".join(public_keys)
        ).digest()
        self.register_genesis(Path("genesis.toml"))
        self.genesis_path.write_text(
            f'network = "{network}"\n'
            f"block_interval_ms = {block_interval_ms}\n"
            f"max_block_bytes = {body_bytes}\n"
            f"validators = {json.dumps([key.hex() for key in public_keys])}\n"
            f"[coding]\nepoch_bytes = {epoch_bytes}\n"
        )

    @property
    def heights(self) -> range:
        return range(len(self.blocks))

    def append_block(self, timestamp_ms: int = 0, *, is_certified: bool = True) -> None:
        """Appends a block at `timestamp_ms` or one block interval after its parent, whichever is later."""
        height, parent_hash = len(self.blocks), self.chain_id
        if self.blocks:
            parent_hash = blake3(self.blocks[-1].header).digest()
            timestamp_ms = max(timestamp_ms, self.blocks[-1].timestamp_ms + self.block_interval_ms)
        body_seed = f"{self.branch_name}/{height}".encode()
        body_hash = blake3(blake3(body_seed).digest(self.body_bytes)).digest()
        header = HEADER.pack(height, timestamp_ms, self.body_bytes, parent_hash, body_hash)
        message = b"cistern/block/v1" + self.chain_id + blake3(header).digest()
        signing_keys = self.validator_keys[:QUORUM_COUNT] if is_certified else []
        entries = [struct.pack("<H", index) + key.sign(message) for index, key in enumerate(signing_keys)]
        self.blocks.append(Block(header, struct.pack("<H", len(entries)) + b"".join(entries), timestamp_ms, body_seed))

    def generate_history(self, block_count: int) -> Self:
        """Fills an empty chain with `block_count` blocks, the last of which has the current time."""
        first_timestamp_ms = get_unix_time_ms() - (block_count - 1) * self.block_interval_ms
        for _ in range(block_count):
            self.append_block(first_timestamp_ms)
        return self

    def create_fork(self, fork_height: int) -> Self:
        """Returns a chain that shares the blocks below `fork_height`, and generates different bodies from there."""
        fork = copy.copy(self)
        fork.blocks, fork.branch_name = self.blocks[:fork_height], f"{self.branch_name}/fork"
        return fork

    def get_body(self, height: int) -> bytes:
        return blake3(self.blocks[height].body_seed).digest(self.body_bytes)

    def encode_records(self, heights: Iterable[int]) -> bytes:
        return b"".join(
            self.blocks[height].header + self.blocks[height].certificate + self.get_body(height) for height in heights
        )

    def write_records(self, path: Path, heights: range) -> Path:
        with path.open("wb") as file:
            file.writelines(self.encode_records([height]) for height in heights)
        return path

    def compare_stream(self, stream: BinaryIO, first_height: int = 0) -> StreamComparison:
        height = first_height
        while header := stream.read(HEADER.size):
            if field := self._find_mismatch(stream, header, height):
                return StreamComparison(height - first_height, f"{field} mismatch at height {height}")
            height += 1
        return StreamComparison(height - first_height, None)

    def compare_file(self, path: Path) -> StreamComparison:
        if not path.exists():
            return StreamComparison(0, f"{path} does not exist")
        with path.open("rb") as file:
            return self.compare_stream(file)

    def _find_mismatch(self, stream: BinaryIO, header: bytes, height: int) -> str | None:
        """Reads the rest of a record from `stream`, and returns the name of the first field that is incorrect."""
        if height not in self.heights or header != self.blocks[height].header:
            return "header"
        certificate = stream.read(2)
        signature_count = int.from_bytes(certificate, "little")
        certificate += stream.read(signature_count * SIGNATURE_ENTRY_BYTES)
        if (signature_count or height % 256 == 0) and certificate != self.blocks[height].certificate:
            return "certificate"
        return None if stream.read(self.body_bytes) == self.get_body(height) else "body"


@dataclass(frozen=True)
class Response:
    """`status_code` is `None` if no response arrived. `error` names a timeout or an aborted connection."""

    status_code: int | None
    body: bytes
    error: str | None = None


class Node:
    """A data directory, an API address in a separate loopback /24, and at most one running `cistern` process."""

    _indices = itertools.count()
    process: subprocess.Popen[bytes]

    def __init__(
        self, genesis_path: Path, seed_addresses: Sequence[str] = (), *, listen_address: str | None = None
    ) -> None:
        index = next(self._indices)
        self.genesis_path = genesis_path
        self.seed_addresses = list(seed_addresses)
        self.api_host, self.api_port = f"127.{240 + index // 256}.{index % 256}.1", 7411
        self.api_address = f"{self.api_host}:{self.api_port}"
        self.listen_address = listen_address or f"{self.api_host}:7410"
        self.data_directory = Path(f"node-{index}")
        self.log_path = Path(f"node-{index}.log")

    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        common_arguments = ("--genesis", update_schedule(self.genesis_path), "--data-dir", self.data_directory)
        return [get_binary_path(), subcommand, *map(str, common_arguments + arguments)]

    def start_process(
        self,
        *arguments: object,
        subcommand: str = "node",
        stdout: int = subprocess.DEVNULL,
        stderr: int | None = None,
        environment: dict[str, str] | None = None,
    ) -> Self:
        """Starts `subcommand` without waiting. Standard error replaces `log_path` unless `stderr` is given."""
        command = self.build_command(subcommand, "--listen", self.listen_address, "--api", self.api_address, *arguments)
        for address in self.seed_addresses:
            if address != self.listen_address:
                command += ["--peer", address]
        with self.log_path.open("wb") as log_file:
            self.process = subprocess.Popen(
                command,
                stdout=stdout,
                stderr=log_file if stderr is None else stderr,
                env=os.environ | (environment or {}),
            )
        return self

    def is_running(self) -> bool:
        return self.process.poll() is None

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def stop_process(self, timeout_s: float = 10) -> int | None:
        """Sends SIGTERM, and returns the exit code, or `None` if SIGKILL was necessary after `timeout_s`."""
        self.process.terminate()
        exit_code = wait_for_exit(self.process, timeout_s)
        self.kill_process()
        return exit_code

    def delete_data(self) -> None:
        self.kill_process()
        shutil.rmtree(self.data_directory)

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def run_rebuild(self, *arguments: object, timeout_s: int = 30) -> CommandResult:
        self.start_process("--timeout-s", timeout_s, *arguments, subcommand="rebuild")
        exit_code = wait_for_exit(self.process, timeout_s + 10)
        self.kill_process()
        return CommandResult(exit_code, self.read_log())

    def require_rebuild(self, *arguments: object) -> None:
        """Runs a rebuild that is a part of the set-up."""
        result = self.run_rebuild(*arguments)
        require_condition(result.exit_code == 0, f"rebuild of {self.data_directory}: {result}")

    def run_verify(self) -> CommandResult:
        result = subprocess.run(self.build_command("verify"), capture_output=True, text=True, check=False)
        return CommandResult(result.returncode, result.stdout + result.stderr)

    def import_archive(self, archive_path: Path, slice_id: int) -> Self:
        run_tool(*self.build_command("import", "--slice-id", slice_id, archive_path))
        return self

    def send_request(self, method: str, path: str, body: bytes | None = None, timeout_s: float = 30) -> Response:
        connection = http.client.HTTPConnection(self.api_host, self.api_port, timeout=timeout_s)
        status_code = None
        try:
            connection.request(method, path, body)
            response = connection.getresponse()
            status_code = response.status
            return Response(status_code, response.read())
        except http.client.IncompleteRead as error:
            return Response(status_code, error.partial, "response aborted")
        except (OSError, http.client.HTTPException) as error:
            return Response(status_code, b"", type(error).__name__)
        finally:
            connection.close()

    def get_status(self) -> dict[str, Any]:
        """Returns the body of `GET /v1/status`, or an empty dictionary if the request fails."""
        response = self.send_request("GET", "/v1/status", timeout_s=3)
        return dict(json.loads(response.body)) if response.status_code == 200 and not response.error else {}

    def has_status(self, **expected_fields: object) -> bool:
        """Returns whether the API responds, and its status has all of `expected_fields`."""
        status = self.get_status()
        return bool(status) and all(status.get(name) == value for name, value in expected_fields.items())

    def format_status(self, *field_names: str) -> str:
        if status := self.get_status():
            return ", ".join(f"{name}={status.get(name)!r}" for name in field_names)
        return f"no status response, {CommandResult(self.process.poll(), self.read_log())}"

    def require_status(self, timeout_s: float = 30, **expected_fields: object) -> Self:
        """Waits for `has_status(**expected_fields)`, and raises `SetupError` after `timeout_s`."""
        if not wait_until(lambda: self.has_status(**expected_fields), timeout_s):
            actual = self.format_status(*expected_fields, "not_ready_reason")
            raise SetupError(f"{self.data_directory}: expected status {expected_fields} in {timeout_s} s, got {actual}")
        return self

    def post_blocks(self, chain: Chain, heights: Iterable[int], timeout_s: float = 30) -> Response:
        return self.send_request("POST", "/v1/blocks", chain.encode_records(heights), timeout_s)

    def load_blocks(self, chain: Chain, heights: range) -> Self:
        """Posts `heights` in requests of about 64 MiB, and raises `SetupError` unless each returns 200."""
        batch_size = (64 << 20) // chain.body_bytes
        for index in range(0, len(heights), batch_size):
            batch = heights[index : index + batch_size]
            response = self.post_blocks(chain, batch)
            require_condition(response.status_code == 200, f"POST /v1/blocks of {batch} returned {response}")
        return self

    def read_blocks(self, chain: Chain, heights: range) -> StreamComparison:
        """Streams `heights` from the API, and compares the records with `chain`."""
        response = self.send_request("GET", f"/v1/blocks?from={heights[0]}&until={heights[-1]}")
        if response.status_code != 200:
            return StreamComparison(0, response.error or f"HTTP {response.status_code}")
        comparison = chain.compare_stream(io.BytesIO(response.body), heights[0])
        return StreamComparison(comparison.valid_record_count, response.error or comparison.error)


def start_source_node(chain: Chain) -> Node:
    """Starts a ready node that holds every block of `chain` raw."""
    node = Node(chain.genesis_path).start_process().require_status()
    return node.load_blocks(chain, chain.heights).require_status(ready=True)


def start_network(nodes: Sequence[Node]) -> list[str]:
    """Starts `nodes` with the first three as seeds, and returns the seed addresses."""
    seed_addresses = [node.listen_address for node in nodes[:3]]
    for node in nodes:
        node.seed_addresses = seed_addresses
        node.start_process()
    for node in nodes:
        node.require_status()
    return seed_addresses


@dataclass(frozen=True)
class Testnet:
    genesis_path: Path
    seed_address: str

    def create_node(self, *extra_seed_addresses: str) -> Node:
        return Node(self.genesis_path, [self.seed_address, *extra_seed_addresses])


def start_testnet() -> Testnet:
    """Starts `TESTNET_NODE_COUNT` honest nodes with 92 MB of history in 11 epochs, and one new block per second."""
    Path("scenario.toml").write_text(
        f"timeout_s = {SCRIPT_TIMEOUT_S}\n"
        '[ledger]\nhistory_bytes = "100 MB"\nblock_bytes = "40 KB"\nlive_block_bytes = "1 KB"\n'
        'block_interval_ms = 1000\nepoch_bytes = "8 MiB"\n'
        f'[[group]]\nname = "holders"\ncount = {TESTNET_NODE_COUNT}\nstate = "stored"\n'
    )
    log_path = Path("testnet.log")
    command = [get_binary_path("cistern-testnet"), "up", "scenario.toml", "--work-dir", "testnet"]
    with log_path.open("wb") as log_file:
        process = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def read_values(key: str) -> list[str]:
        complete_lines = log_path.read_text().split("\n")[:-1]
        return [line.removeprefix(f"{key} ") for line in complete_lines if line.startswith(f"{key} ")]

    wait_until(lambda: read_values("seed") or process.poll() is not None, 60)
    require_condition(read_values("seed"), f"cistern-testnet printed no seed: {get_last_line(log_path.read_text())}")
    return Testnet(Path(read_values("genesis")[0]), read_values("seed")[0].split()[0])


def start_rebuild_on_terminal(node: Node, *arguments: object) -> tuple[int, int]:
    """Starts a rebuild with a pseudoterminal as standard error, and reads that until 3 MB have been downloaded.

    Returns the descriptors of the master and of the terminal.
    """
    master_descriptor, terminal_descriptor = os.openpty()
    node.start_process(*arguments, subcommand="rebuild", stderr=terminal_descriptor, environment={"TERM": "xterm"})

    def is_downloading() -> bool:
        while select.select([master_descriptor], [], [], 0)[0]:
            os.read(master_descriptor, 65_536)
        return bool(node.get_status().get("downloaded_bytes", 0) > 3_000_000)

    if not wait_until(is_downloading, 30):
        raise SetupError(f"the rebuild did not download 3 MB in 30 s: {node.format_status('downloaded_bytes')}")
    return master_descriptor, terminal_descriptor


def check_refusal_or_repair(
    node: Node, chain: Chain, output_path: Path, *arguments: object, timeout_s: int = 30
) -> Verdict:
    """Rebuilds into `output_path`, which contains invalid records.

    Accepts exit code 0 with exactly `chain` in the file, or an error exit code with the file unchanged.
    """
    original_digest = hash_file(output_path)
    result = node.run_rebuild("--output", output_path, *arguments, timeout_s=timeout_s)
    comparison = chain.compare_file(output_path)
    is_unchanged = hash_file(output_path) == original_digest
    is_repaired = result.exit_code == 0 and comparison.is_complete(len(chain.blocks))
    is_refused = result.exit_code in ERROR_EXIT_CODES and is_unchanged
    return Verdict(is_repaired or is_refused, f"exit_code={result.exit_code}, {is_unchanged=}, {comparison}")


def run_long_check(check: Callable[[], Verdict], timeout_s: int = LONG_SCRIPT_TIMEOUT_S) -> NoReturn:
    """Calls `run_check` with `timeout_s` as the script timeout."""
    global SCRIPT_TIMEOUT_S
    SCRIPT_TIMEOUT_S = timeout_s
    run_check(check)


def mount_tmpfs(directory: Path) -> Path:
    directory.mkdir()
    run_tool("mount", "-t", "tmpfs", "tmpfs", directory)
    return directory


@contextlib.contextmanager
def use_tmpfs() -> Iterator[None]:
    """Makes a new tmpfs the working directory, so that disk latency does not affect the result."""
    with contextlib.chdir(mount_tmpfs(Path("tmpfs"))):
        yield


def get_old_binary_path() -> str:
    """Returns the path of the `cistern` binary of release 0.1.0."""
    path = Path(os.environ.get(OLD_BINARIES_VARIABLE, ""), "cistern")
    require_condition(
        path.is_absolute() and path.is_file(),
        f"build commit 9c8b573 (release 0.1.0), and set {OLD_BINARIES_VARIABLE} to its absolute binary directory",
    )
    return str(path)


class CustomCommandNode(Node):
    """A node whose commands start with `base_command`, if that is set, instead of the binary under test."""

    base_command: Sequence[str] = ()

    def set_base_command(self, *base_command: str) -> Self:
        self.base_command = base_command
        return self

    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        binary_path, *remaining_arguments = super().build_command(subcommand, *arguments)
        if any(Path(word).name == "cistern" and word != binary_path for word in self.base_command):
            index = remaining_arguments.index("--genesis") + 1
            remaining_arguments[index] = str(write_released_genesis(self.genesis_path))
        return [*(self.base_command or [binary_path]), *remaining_arguments]


def list_superblock_copies(node: Node) -> list[Path]:
    paths = sorted(node.data_directory.glob("superblock*"))
    require_condition(paths, f"{node.data_directory} has no superblock")
    return paths


def damage_record(path: Path) -> None:
    """Flips a bit of the first payload byte, which follows a preamble of 28 bytes and a frame header of 20."""
    flip_bit(path, 48)


def disable_raw_imports() -> None:
    """Makes the nodes that start from now on keep imported history coded, although they are too few to save it."""
    os.environ["CISTERN_RAW_IMPORTS"] = "false"


def import_distinct_slices(nodes: Sequence[Node], archive_path: Path) -> None:
    """Imports `archive_path` into each of `nodes`, with its index as the slice id."""
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: nodes[index].import_archive(archive_path, index), range(len(nodes))))


def run_archive_verify(chain: Chain, archive_path: Path, seed_address: str) -> CommandResult:
    arguments = ("--genesis", update_schedule(chain.genesis_path), "--archive", archive_path, "--peer", seed_address)
    result = subprocess.run([get_binary_path(), "verify", *arguments], capture_output=True, text=True, check=False)
    return CommandResult(result.returncode, result.stderr + result.stdout)


def count_missing_certificates(chain: Chain, records: bytes) -> int:
    """Counts the leading valid `records` that have no certificate, although their block in `chain` has one."""
    stream, missing_count = io.BytesIO(records), 0
    for block in chain.blocks[: chain.compare_stream(io.BytesIO(records)).valid_record_count]:
        stream.seek(HEADER.size, io.SEEK_CUR)
        signature_count = int.from_bytes(stream.read(2), "little")
        stream.seek(signature_count * SIGNATURE_ENTRY_BYTES + chain.body_bytes, io.SEEK_CUR)
        missing_count += signature_count == 0 and len(block.certificate) > 2
    return missing_count
