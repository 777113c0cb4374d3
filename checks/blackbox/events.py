"""The event log of a run: one JSON object a line, with times in Unix seconds."""

import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, Literal

import msgspec

FaultAction = Literal[
    "start", "kill", "terminate", "pause", "resume", "wipe", "damage", "truncate_output",
    "cut_off", "reconnect", "snapshot", "rollback", "false_branch",
]  # fmt: skip
ResponseEnd = Literal["clean", "aborted", "closed_by_client"]
# Why a read must succeed.
Requirement = Literal["acknowledged", "below_next_height", "certified", "restored", "unpruned", "recovered", "drained"]


class Block(msgspec.Struct, array_like=True):
    """A received record. `digest` covers its header and body."""

    height: int
    digest: str
    certificate: Literal["absent", "valid", "invalid"]


class Status(msgspec.Struct):
    ready: bool
    not_ready_reason: str | None
    header_height: int | None
    delivered_height: int | None
    saved_height: int | None
    coverage_alarm: str | None
    banned_peer_count: int
    banned_peers: list[dict[str, object]]
    held_height: int | None
    local_error: str | None
    manifest_key_alarm: str | None
    validators: list[object]


class Header(msgspec.Struct):
    height: int
    id: str
    parent_id: str
    timestamp_ms: int
    body_bytes: int


class BaseEvent(msgspec.Struct, tag=True, kw_only=True):
    end_s: float = msgspec.field(default_factory=time.time)


class Setup(BaseEvent):
    """Height h becomes the true tip at `origin_s + h * block_interval_s`, whether or not it is submitted."""

    scenario: str
    origin_s: float
    block_interval_s: float
    epoch_last_heights: list[int]
    imported_block_count: int


class Import(BaseEvent):
    """Every node has imported the archive."""

    certified_heights: list[int]


class Produced(BaseEvent):
    height: int
    digest: str
    body_bytes: int
    record_bytes: int
    header: Header


class Fault(BaseEvent):
    """Logged before the action, except for `kill` and `terminate`, which are logged once the process has ended.

    The `detail` of a `start` is the IP address that peers dial, and that of a `false_branch` the node's IP address.
    """

    node: str
    action: FaultAction
    detail: str = ""


class UnexpectedExit(BaseEvent):
    node: str
    exit_code: int


class Exchange(BaseEvent):
    """An HTTP request. `code` is None if no response arrived."""

    node: str
    start_s: float
    code: int | None


class Submission(Exchange):
    first_height: int
    last_height: int
    forgery: str | None
    next_height: int | None
    certified_heights: list[int]
    # The scenario has deleted the node's headers, so a 409 may also ask for the later records that link these.
    awaits_link: bool = False


class Read(Exchange):
    """`GET /v1/blocks/{from_height}` or, with `is_stream`, `GET /v1/blocks?from=`."""

    is_stream: bool
    from_height: int
    until_height: int | None
    follow: bool
    end: ResponseEnd
    blocks: list[Block]
    trailing_bytes: int
    requirement: Requirement | None

    def is_complete(self) -> bool:
        return self.code == 200 and self.end == "clean" and self.from_height + len(self.blocks) - 1 == self.until_height

    def is_certified(self) -> bool:
        return self.is_complete() and all(block.certificate == "valid" for block in self.blocks)


class HeaderRead(Exchange):
    """`GET /v1/headers/{from_height}`."""

    from_height: int
    header: Header | None


class ReadyProbe(Exchange):
    pass


class StatusProbe(Exchange):
    status: Status | None


class OutputFile(BaseEvent):
    """What a process that has ended wrote to its `--output` file or pipe."""

    node: str
    blocks: list[Block]
    trailing_bytes: int
    from_height: int = 0


class Rebuild(BaseEvent):
    start_s: float
    is_rebuildable: bool
    exit_code: int
    last_log_line: str
    output: OutputFile


class ResumedOutput(BaseEvent):
    """A `rebuild --output` of heights 0 to `until_height`, on an existing file."""

    description: str
    is_foreign: bool
    must_complete: bool
    exit_code: int
    is_unchanged: bool
    until_height: int
    # The true blocks whose header and body were in the file before, and are not afterwards.
    lost_heights: list[int]
    output: OutputFile


class ProofCheck(BaseEvent):
    """`verify-proof --body` of a node's proof, in which one bit may have been flipped."""

    node: str
    height: int
    is_altered: bool
    exit_code: int
    has_true_body: bool


class DirectorySize(BaseEvent):
    """Measured after the wait for pruning."""

    node: str
    size_bytes: int


class PeakMemory(BaseEvent):
    node: str
    resident_bytes: int
    limit_bytes: int


class CommandExit(BaseEvent):
    """The end of a command whose documented exit code the scenario knows."""

    node: str
    description: str
    exit_code: int
    expected_exit_code: int


class Answer(BaseEvent):
    """A value that a command or a node returned, and the one that the manual and the scenario's own data imply."""

    subject: str
    detail: str
    actual: object
    expected: object


class Measurement(BaseEvent):
    """A quantity for which a flag or the manual gives an upper bound."""

    subject: str
    node: str
    value: int
    limit: int


class Recovery(BaseEvent):
    """The outcome of waiting for `condition`, which `pending` had not met at the timeout."""

    condition: str
    pending: list[str]


Event = (
    Setup
    | Produced
    | Fault
    | UnexpectedExit
    | Submission
    | Import
    | Read
    | ReadyProbe
    | StatusProbe
    | OutputFile
    | Rebuild
    | ResumedOutput
    | ProofCheck
    | DirectorySize
    | PeakMemory
    | CommandExit
    | HeaderRead
    | Answer
    | Measurement
    | Recovery
)


class EventWriter:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._lock = threading.Lock()

    def write_event(self, event: Event) -> None:
        line = msgspec.json.encode(event) + b"\n"
        with self._lock:
            self._file.write(line)
            self._file.flush()


def read_events(path: Path) -> Iterator[Event]:
    decoder = msgspec.json.Decoder(Event)
    with path.open("rb") as file:
        yield from map(decoder.decode, file)
