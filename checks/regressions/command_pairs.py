"""Runs each command and role with a genesis pin below, at and above its data, and asserts the exact result.

The data of a command is the heights through `History.data_height`: its files, its directory, or the height that it asks
for. The network has later blocks too. Each row of `CASES` runs on the standard and the CometBFT ledger, and beside
`full` peers and a majority of `storage` peers, unless it needs no peer.

| Network | Peers | Runs |
| --- | --- | --- |
| `none` | None | Always |
| `full`, `storage` | An archive's node and 8 volunteers, with `min_saved_slices = 5` | Unless in `SLOW_PATTERNS` |
| `coded-full`, `coded-storage` | 130 volunteers that have pruned, and no archive | With CISTERN_PAIRS_SLOW=1 |

A combination is named COMMAND/LEDGER/NETWORK/PIN. CISTERN_PAIRS_FILTER selects names by a regular expression.
`EXPECTED_FAILURES` names the open bugs. With CISTERN_CONTROL=1 no genesis file has a pin.
"""

import fnmatch
import functools
import hashlib
import itertools
import json
import os
import re
import shutil
import struct
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from blake3 import blake3
from connector_support import CHAIN_ID, RPC_PORT, CometChain, MockSource, StandardChain, call_rpc, get_public_key
from harness import (
    Node,
    SetupError,
    Verdict,
    get_binary_path,
    get_last_line,
    require_condition,
    run_long_check,
    use_tmpfs,
    wait_until,
)
from volunteer_support import generate_key, require_nodes

IS_CONTROL = os.environ.get("CISTERN_CONTROL") == "1"
IS_SLOW = os.environ.get("CISTERN_PAIRS_SLOW") == "1"
NAME_FILTER = re.compile(os.environ.get("CISTERN_PAIRS_FILTER", ""))
PINS = ("below", "at", "above")
SMALL_NETWORKS, CODED_NETWORKS = ("full", "storage"), ("coded-full", "coded-storage")
PEER_NETWORKS = SMALL_NETWORKS + CODED_NETWORKS
BLOCK_INTERVAL_MS = 600_000
HANDOVER_INTERVAL = 180
# The blocks of the data after its last sealed epoch, and those of the network after the data.
DATA_TAIL_COUNT, LATER_BLOCK_COUNT = 40, 400
# The newest blocks are posted once the volunteers have their roles, so that no `storage` node has them.
POSTED_BLOCK_COUNT = 20
STEP_TIMEOUT_S = 120 if IS_SLOW else 60
SET_UP_TIMEOUT_S, REFUSAL_TIMEOUT_S = 300, 3
WORKER_COUNT = 3 if IS_SLOW else 9
SLICE_COUNT = 200

_file_indices = itertools.count()


class WrongResultError(Exception):
    """A command's result differs from the manual's."""


def assert_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise WrongResultError(f"{name} is {actual!r}; expected {expected!r}")


def create_path(suffix: str) -> Path:
    return Path(f"file-{next(_file_indices)}.{suffix}")


def run_cistern(
    *arguments: object, exit_code: int = 0, message: str = "", stdin: bytes = b"", timeout_s: int = STEP_TIMEOUT_S + 10
) -> bytes:
    """Returns standard output. Asserts `exit_code`, and that standard error contains `message`."""
    command = [get_binary_path(), *map(str, arguments)]
    name = " ".join(command[1:])
    try:
        result = subprocess.run(command, input=stdin, capture_output=True, timeout=timeout_s, check=False)
    except subprocess.TimeoutExpired as error:
        raise WrongResultError(f"`{name}` has not exited: {get_last_line((error.stderr or b'').decode())}") from error
    log = result.stderr.decode(errors="replace")
    if result.returncode != exit_code or message not in log:
        last_line = log.strip().rpartition("\n")[2]
        raise WrongResultError(
            f"exit code {result.returncode}, {last_line!r}; expected {exit_code}, {message!r}: `{name}`"
        )
    return result.stdout


@dataclass(frozen=True)
class Record:
    header: bytes
    certificate: bytes
    body: bytes

    def encode(self) -> bytes:
        return self.header + self.certificate + self.body


@dataclass
class History:
    """A chain whose validators change. `source` serves it if the ledger is CometBFT."""

    genesis_text: str
    first_height: int
    records: list[Record]
    epoch_bytes: int
    source: MockSource | None = None
    block_ids: dict[int, str] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.tip_height = self.first_height + len(self.records) - 1
        self.data_height = self.tip_height - LATER_BLOCK_COUNT
        self.pin_heights = {"below": self.data_height - 300, "at": self.data_height, "above": self.data_height + 300}
        self.seal_heights: list[int] = []
        byte_count = 0
        for height, record in enumerate(self.records, self.first_height):
            byte_count += len(record.body)
            if byte_count >= self.epoch_bytes:
                self.seal_heights.append(height)
                byte_count = 0
        self.data_seal_heights = [height for height in self.seal_heights if height <= self.data_height]
        self.data_path = self.write_records(self.first_height, self.data_height)
        self.later_path = self.write_records(self.data_height + 1, self.tip_height)
        self.archived_height = self.tip_height - POSTED_BLOCK_COUNT

    def get_record(self, height: int) -> Record:
        return self.records[height - self.first_height]

    def encode_records(self, from_height: int, until_height: int) -> bytes:
        return b"".join(self.get_record(height).encode() for height in range(from_height, until_height + 1))

    def write_records(self, from_height: int, until_height: int) -> Path:
        path = create_path("blocks")
        path.write_bytes(self.encode_records(from_height, until_height))
        return path

    def assert_stream(self, name: str, stream: bytes, from_height: int, until_height: int) -> None:
        """Asserts that `stream` has exactly these records. CometBFT's certificates may differ from the export's."""
        offset = 0
        for height in range(from_height, until_height + 1):
            record = self.get_record(height)
            certificate_offset, certificate = offset + len(record.header), record.certificate
            if self.source:
                certificate = slice_prefixed(stream, certificate_offset)
            expected = record.header + certificate + record.body
            if not stream.startswith(expected, offset):
                raise WrongResultError(f"{name} has a wrong record at height {height}, with {len(stream)} bytes in all")
            offset += len(expected)
        assert_equal(f"the length of {name}", len(stream), offset)

    def write_genesis(self, pin: str | None, min_saved_slices: int) -> Path:
        path, pin_height = create_path("toml"), self.pin_heights.get(pin or "")
        pin_line = "" if pin_height is None or IS_CONTROL else f'pin = "{pin_height}:{self.block_ids[pin_height]}"\n'
        path.write_text(
            f"{pin_line}{self.genesis_text}\n[coding]\nepoch_bytes = {self.epoch_bytes}\nslice_count = {SLICE_COUNT}\n"
            f"min_saved_slices = {min_saved_slices}\n[manifests]\nkeys = [{json.dumps(get_manifest_key())}]\n"
        )
        return path


def slice_prefixed(stream: bytes, offset: int) -> bytes:
    """Returns the field at `offset`, with its length prefix of 4 bytes."""
    return stream[offset : offset + 4 + int.from_bytes(stream[offset : offset + 4], "little")]


@functools.cache
def get_manifest_key() -> str:
    return generate_key("manifest.key")


def list_validators(index: int) -> range:
    """Returns the key indices that sign the block at `index`."""
    generation = index // HANDOVER_INTERVAL
    return range(2 * generation, 2 * generation + 4)


def create_standard_history(certificate_interval: int) -> History:
    """The last height of each `certificate_interval` has a certificate, as has each checkpoint and handover."""
    body_bytes, epoch_block_count = 30_000, 330
    block_count = 2 * epoch_block_count + DATA_TAIL_COUNT + LATER_BLOCK_COUNT
    chain = StandardChain(
        list_validators(0), tip_height=block_count - 1, interval_ms=BLOCK_INTERVAL_MS, max_block_bytes=body_bytes
    )
    # With the default `max_validator_count`, a manifest would need larger epochs.
    values = (
        struct.pack("<HI", 4, len(CHAIN_ID)) + CHAIN_ID.encode() + struct.pack("<QIH", BLOCK_INTERVAL_MS, body_bytes, 4)
    )
    keys = b"".join(map(get_public_key, chain.validators))
    chain.chain_id = blake3(b"cistern/standard-chain/v1" + values + keys).digest()
    chain.genesis_text += "max_validator_count = 4\n"
    for height in range(block_count):
        next_validators = list_validators(height + 1)
        body = blake3(b"%d" % height).digest(body_bytes)
        chain.append_block(body, () if next_validators == chain.validators else next_validators)
    records = [Record(block.header, block.certificate, block.body) for block in chain.blocks]
    for height, record in enumerate(records):
        if height % 256 and (height + 1) % HANDOVER_INTERVAL and (height + 1) % certificate_interval:
            records[height] = Record(record.header, bytes(2), record.body)
    schedule = f"{{ from_height = 0, interval = {certificate_interval}, offset = {certificate_interval - 1} }}"
    chain.genesis_text += f"[certificates]\nschedule = [{schedule}]\n"
    block_ids = {height: block.block_id.hex() for height, block in enumerate(chain.blocks)}
    return History(chain.genesis_text, 0, records, body_bytes * epoch_block_count, block_ids=block_ids)


def create_cometbft_history() -> History:
    """A symbol holds whole blocks of under 64 KiB, so the least epoch has several thousand of them."""
    first_height, epoch_block_count, max_block_bytes = 5001, 7000, 1800
    block_count = epoch_block_count + DATA_TAIL_COUNT + LATER_BLOCK_COUNT
    powers = dict.fromkeys(list_validators(0), 10)
    chain = CometChain(powers, initial_height=first_height, tip_index=block_count - 1, interval_ms=BLOCK_INTERVAL_MS)
    for index in range(block_count):
        next_powers = dict.fromkeys(list_validators(index + 1), 10)
        chain.append_block([blake3(b"%d" % index).digest(800)], next_powers=next_powers)
    source = MockSource(chain, max_block_bytes)
    command = ["cometbft", "genesis", "--rpc", source.address, "--max-validator-count=4"]
    command += (f"--max-block-bytes={max_block_bytes}", f"--mean-block-bytes={max_block_bytes}")
    genesis_text = re.sub(r"\[coding\]\n(\w.*\n)*", "", run_cistern(*command).decode())
    # The last record of each export has a certificate.
    end_heights = [chain.tip_height - count for count in (block_count, LATER_BLOCK_COUNT, POSTED_BLOCK_COUNT, 0)]
    stream = b"".join(
        run_cistern(
            "cometbft", "export", "--rpc", source.address, f"--from-height={start + 1}", f"--until-height={end}"
        )
        for start, end in itertools.pairwise(end_heights)
    )
    offset, records = 0, []
    for block in chain.blocks:
        header = slice_prefixed(stream, offset)
        records.append(Record(header, slice_prefixed(stream, offset + len(header)), block.body))
        offset += len(records[-1].encode())
    assert_equal("whether the export has the source's blocks", b"".join(map(Record.encode, records)) == stream, True)
    epoch_bytes = sum(len(block.body) for block in chain.blocks[:epoch_block_count])
    history = History(genesis_text, first_height, records, epoch_bytes, source)
    for height in history.pin_heights.values():
        block_id = chain.get_block(height).block_id
        parts = (
            struct.pack("BB", 8, block_id["parts"]["total"]) + b"\x12\x20" + bytes.fromhex(block_id["parts"]["hash"])
        )
        message = b"\x0a\x20" + bytes.fromhex(block_id["hash"]) + bytes([0x12, len(parts)]) + parts
        history.block_ids[height] = hashlib.sha256(b"\0" + message).hexdigest()
    return history


@dataclass
class Network:
    """`nodes[0]` has the manifest key, and `nodes[1]` is a volunteer with the `full` role. No peer has a pin."""

    nodes: list[Node]
    min_saved_slices: int

    @property
    def seed_addresses(self) -> list[str]:
        return [node.listen_address for node in self.nodes[:3]]


def start_network(history: History, name: str) -> Network:
    """Follows docs/starting-a-network.md. In a `storage` network, one volunteer in five has the `full` role."""
    if name == "none":
        return Network([], 5)
    volunteer_count, min_saved_slices = (130, 110) if name in CODED_NETWORKS else (8, 5)
    genesis_path = history.write_genesis(None, min_saved_slices)
    signer, signer_options = Node(genesis_path), (f"--slice-id={SLICE_COUNT - 1}", "--manifest-key=manifest.key")
    later_path = history.write_records(history.data_height + 1, history.archived_height)
    signer.start_process(*signer_options, "--archive", history.data_path, later_path)
    signer.require_status(10).require_status(STEP_TIMEOUT_S, manifest_epoch_count=len(history.seal_heights))
    volunteers = [Node(genesis_path, [signer.listen_address]) for _ in range(volunteer_count)]
    roles = ["storage" if name.endswith("storage") and index % 5 else "full" for index in range(volunteer_count)]
    for slice_id, (node, role) in enumerate(zip(volunteers, roles, strict=True)):
        node.start_process("--slice-id", slice_id, "--role", role)
    require_nodes(volunteers, SET_UP_TIMEOUT_S, slice_epoch_count=len(history.seal_heights))
    storage_nodes = [node for node, role in zip(volunteers, roles, strict=True) if role == "storage"]
    require_nodes(storage_nodes, STEP_TIMEOUT_S, acting_role="storage")
    response = signer.send_request(
        "POST", "/v1/blocks", history.encode_records(history.archived_height + 1, history.tip_height)
    )
    require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    require_nodes(volunteers, STEP_TIMEOUT_S, ready=True)
    if name in CODED_NETWORKS:
        signer.require_status(SET_UP_TIMEOUT_S, saved_height=history.seal_heights[-1])
        signer.stop_process()
        signer.seed_addresses = [volunteers[0].listen_address]
        signer.start_process(*signer_options).require_status(STEP_TIMEOUT_S, ready=True)
    else:
        # A ready node may lack certificates for some seconds, and `verify --archive` needs them on most nodes.
        require_nodes(volunteers, STEP_TIMEOUT_S, raw_certificate_count=signer.get_status()["raw_certificate_count"])
    return Network([signer, *volunteers], min_saved_slices)


class Combination:
    """One ledger, network and pin, with the nodes that a case has started."""

    def __init__(self, history: History, network: Network, pin: str) -> None:
        self.history, self.network = history, network
        self.is_above = pin == "above" and not IS_CONTROL
        self.genesis_path = history.write_genesis(pin, network.min_saved_slices)
        self.unpinned_path = history.write_genesis(None, network.min_saved_slices)
        self.network_options = [f"--genesis={self.genesis_path}", *(f"--peer={a}" for a in network.seed_addresses)]
        self.nodes: list[Node] = []

    def create_node(self, seeds: Sequence[Node] | None = None, *, is_pinned: bool = True) -> Node:
        """`seeds` defaults to those of the network."""
        addresses = self.network.seed_addresses if seeds is None else [seed.listen_address for seed in seeds]
        self.nodes.append(Node(self.genesis_path if is_pinned else self.unpinned_path, addresses))
        return self.nodes[-1]

    def create_imported_node(self, seeds: Sequence[Node] | None = None) -> Node:
        """Returns a node whose directory has imported the data before the genesis file got its pin."""
        node = self.create_node(seeds)
        options = (f"--genesis={self.unpinned_path}", f"--data-dir={node.data_directory}", "--slice-id=1")
        run_cistern("import", *options, self.history.data_path)
        return node

    def start_node(self, node: Node, *arguments: object) -> Node:
        rpc_options = [f"--cometbft-rpc={node.api_host}:{RPC_PORT}"] if self.history.source else []
        return assert_status(node.start_process(*rpc_options, *arguments))

    def post_data(self, node: Node, until_height: int) -> None:
        response = node.send_request(
            "POST", "/v1/blocks", self.history.encode_records(self.history.first_height, until_height)
        )
        assert_equal("the status code of the POST", response.status_code, 200)

    def assert_range(self, node: Node, from_height: int, until_height: int) -> None:
        response = node.send_request("GET", f"/v1/blocks?from={from_height}&until={until_height}", None, STEP_TIMEOUT_S)
        name = f"the stream of heights {from_height} to {until_height}"
        cause = response.error or (response.body if response.status_code != 200 else None)
        assert_equal(f"the status code and error of {name}", (response.status_code, cause), (200, None))
        self.history.assert_stream(name, response.body, from_height, until_height)

    def assert_proof(self, proof: bytes, height: int) -> None:
        command = ("verify-proof", f"--genesis={self.genesis_path}", f"--height={height}", "--body", "-")
        is_true_body = run_cistern(*command, stdin=proof) == self.history.get_record(height).body
        assert_equal(f"whether the proof of height {height} has its body", is_true_body, True)
        run_cistern(*command, stdin=proof[:-1] + bytes([proof[-1] ^ 1]), exit_code=1, message="not a valid proof")

    def assert_serving(self, node: Node) -> None:
        """Asserts that `node` becomes ready, and returns blocks and proofs on both sides of every pin."""
        history = self.history
        assert_status(node, ready=True, header_height=history.tip_height, missing_slice_count=0)
        self.assert_range(node, history.data_height - 2, history.data_height + 2)
        for height in (history.first_height, history.data_height, history.tip_height):
            self.assert_proof(run_cistern("get", height, "--proof", "--api", node.api_address), height)
            if history.source:
                block = history.source.chain.get_block(height)
                assert_equal("`block`", call_rpc(node, f"/block?height={height}").get("result"), block.format_result())
        assert_status(node, local_error=None, banned_peer_count=0)

    def assert_intact(self, node: Node) -> None:
        """Stops `node` if it runs, and asserts that `verify` finds every header and slice in its directory."""
        if hasattr(node, "process") and node.is_running():
            assert_equal("the exit code after SIGTERM", node.stop_process(), 0)
        report = run_cistern(*node.build_command("verify")[1:]).decode()
        count = len(self.history.seal_heights)
        expected = (
            f"intact: {len(self.history.records)} headers, N raw blocks, slices of {count} of {count} sealed epochs\n"
        )
        assert_equal("the report", re.sub(r"\d+ raw", "N raw", report), expected)

    def remove_nodes(self) -> None:
        for node in self.nodes:
            if hasattr(node, "process"):
                node.kill_process()
            shutil.rmtree(node.data_directory, ignore_errors=True)


def assert_status(node: Node, **expected_fields: object) -> Node:
    wait_until(lambda: not node.is_running() or node.has_status(**expected_fields), STEP_TIMEOUT_S)
    if not wait_until(lambda: node.has_status(**expected_fields), 1):
        actual = node.format_status(*expected_fields, "not_ready_reason", "join_plan")
        raise WrongResultError(f"{node.data_directory} has {actual}; expected {expected_fields}")
    return node


def check_join(combination: Combination, role: str) -> None:
    node = combination.start_node(combination.create_node(), f"--role={role}", "--slice-id=1")
    combination.assert_serving(node)
    combination.assert_intact(node)


def check_catch_up(combination: Combination, role: str) -> None:
    node = combination.start_node(combination.create_imported_node(), f"--role={role}")
    combination.assert_serving(node)
    assert_status(node, slice_id=1)
    combination.assert_intact(node)


def check_reader(combination: Combination) -> None:
    history, output_path = combination.history, create_path("blocks")
    options = ("--role=reader", f"--output={output_path}", f"--from-height={history.data_height}")
    node = combination.start_node(combination.create_node(), *options)
    assert_status(node, delivered_height=history.tip_height)
    combination.assert_serving(node)
    assert_equal("the exit code after SIGTERM", node.stop_process(), 0)
    history.assert_stream("the output", output_path.read_bytes(), history.data_height, history.tip_height)


def check_archive_node(combination: Combination) -> None:
    node = combination.create_node()
    combination.start_node(node, "--slice-id=1", "--archive", combination.history.data_path)
    combination.assert_serving(node)
    combination.assert_intact(node)


def check_rebuild(combination: Combination, role: str, *, has_until_height: bool) -> None:
    """Continues an output that ends within a record of the data."""
    history, node = combination.history, combination.create_node()
    from_height = history.data_height - 100 if role == "reader" else history.first_height
    until_height = history.data_height if has_until_height else history.tip_height
    output_path = create_path("blocks")
    output_path.write_bytes(history.encode_records(from_height, history.data_height - 50)[:-9])
    options = [f"--role={role}", f"--output={output_path}", f"--from-height={from_height}", "--listen=127.0.0.1:0"]
    options += [f"--until-height={until_height}"] if has_until_height else []
    # With `--timeout-s`, a rebuild that should have ended could still exit 0 at that time.
    options += [*combination.network_options, f"--data-dir={node.data_directory}"]
    run_cistern("rebuild", *options, timeout_s=STEP_TIMEOUT_S)
    history.assert_stream("the output", output_path.read_bytes(), from_height, until_height)
    output_path.unlink()
    if role != "reader" and not has_until_height:
        combination.assert_intact(node)


def check_get(combination: Combination) -> None:
    history, height = combination.history, combination.history.data_height
    options = (*combination.network_options, f"--data-dir={combination.create_node().data_directory}")
    history.assert_stream("the record", run_cistern("get", height, *options), height, height)
    for proof_height in (history.first_height + 1, height, history.tip_height):
        combination.assert_proof(run_cistern("get", proof_height, "--proof", *options), proof_height)


def check_verify_archive(combination: Combination) -> None:
    history = combination.history
    report = run_cistern("verify", *combination.network_options, "--archive", history.data_path).decode()
    seal_heights = history.data_seal_heights
    expected = (
        f"saved: heights {history.first_height} to {seal_heights[-1]} ({len(seal_heights)} sealed epochs) have at "
        f"least {combination.network.min_saved_slices} distinct slices\nkeep: heights {seal_heights[-1] + 1} to "
        f"{history.data_height} are in no sealed epoch of the archive, and were not checked\n"
    )
    if history.source:
        expected += "keep: 1 certificates are outside the genesis file's [certificates] table, "
        expected += "and the network does not keep them\n"
    assert_equal("the report", report, expected)


def check_verify_network(combination: Combination, *, has_until_epoch: bool) -> None:
    history = combination.history
    count = len(history.data_seal_heights if has_until_epoch else history.seal_heights)
    options = [f"--until-epoch={count - 1}"] if has_until_epoch else []
    expected = (
        f"safe: epochs 0 to {count - 1} (heights {history.first_height} to {history.seal_heights[count - 1]}) have at "
        f"least {combination.network.min_saved_slices} distinct slices\n"
        f"basis: {count} of them rest on their manifests, and 0 were checked against the headers\n"
    )
    assert_equal(
        "the report", run_cistern("verify", "--network", *combination.network_options, *options).decode(), expected
    )


def check_default_drain(combination: Combination, *, has_quorum: bool) -> None:
    """`storage` nodes fetch no unsealed block, so a majority of them leaves no quorum (docs/retiring.md)."""
    node = combination.start_node(combination.create_imported_node())
    assert_status(node, ready=True, missing_slice_count=0)
    command = ("drain", "--api", node.api_address)
    if has_quorum:
        run_cistern(*command, f"--timeout-s={STEP_TIMEOUT_S}")
    else:
        run_cistern(*command, "--timeout-s=40", exit_code=3, message="have the `storage` role")


def check_import(combination: Combination, *, is_piped: bool) -> None:
    """Data that ends below the pin is refused. With the later blocks, the same directory takes it."""
    history, node = combination.history, combination.create_node()

    def import_files(paths: list[Path], exit_code: int, message: str) -> None:
        stdin = b"".join(path.read_bytes() for path in paths) if is_piped else b""
        command = node.build_command("import", *(["-"] if is_piped else paths))[1:]
        run_cistern(*command, exit_code=exit_code, message=message, stdin=stdin)

    if combination.is_above:
        import_files([history.data_path], 1, "pin")
    else:
        import_files([history.data_path], 0, f"imported through height {history.data_height} ")
    import_files([history.data_path, history.later_path], 0, f"imported through height {history.tip_height} ")
    combination.assert_intact(node)


def check_verify_directory(combination: Combination) -> None:
    history, node = combination.history, combination.create_imported_node()
    count, header_count = len(history.data_seal_heights), history.data_height - history.first_height + 1
    expected = (
        f"intact: {header_count} headers, {DATA_TAIL_COUNT} raw blocks, slices of {count} of {count} sealed epochs\n"
    )
    if combination.is_above:
        pin_height = history.pin_heights["above"]
        expected += f"unlinked: no headers lead to the pinned block {pin_height}:{history.block_ids[pin_height]}, "
        expected += "so these may be of an abandoned branch\n"
    assert_equal("the report", run_cistern(*node.build_command("verify")[1:]).decode(), expected)


def check_feed(combination: Combination) -> None:
    """Feeds a node that has the data, with `feed` or else as docs/http-api.md tells a ledger to."""
    history, node = combination.history, combination.start_node(combination.create_imported_node())
    until_height = history.data_height + 10
    if history.source:
        options = ("--rpc", history.source.address, "--api", node.api_address, f"--until-height={until_height}")
        run_cistern("cometbft", "feed", *options, message=f"has confirmed height {until_height}")
    else:
        status = node.get_status()
        height = status["anchor_height"] if status["held_height"] is None else status["held_height"] + 1
        for _ in range(100):
            records = history.encode_records(height, min(height + 99, history.tip_height))
            response = node.send_request("POST", "/v1/blocks", records)
            height = json.loads(response.body)["next_height"]
            if response.status_code == 200 and height > until_height:
                break
    node.kill_process()
    combination.assert_range(combination.start_node(node), history.data_height - 2, until_height)


def check_named_drain(combination: Combination) -> None:
    """The only holder of the data drains once its headers link to the pin. The successor alone then has the data."""
    history, holder = combination.history, combination.create_node([], is_pinned=False)
    combination.post_data(combination.start_node(holder), history.data_height)
    holder.stop_process()
    holder.genesis_path, successor = combination.genesis_path, combination.create_node([holder])
    combination.start_node(holder)
    combination.start_node(successor)
    command = ("drain", "--api", holder.api_address, "--successor", successor.listen_address)
    if combination.is_above:
        run_cistern(*command, f"--timeout-s={REFUSAL_TIMEOUT_S}", exit_code=3, message="pin")
        peer = combination.start_node(combination.create_node([holder, successor], is_pinned=False))
        combination.post_data(peer, history.tip_height)
    output = run_cistern(*command, f"--timeout-s={STEP_TIMEOUT_S}")
    assert_equal("the output", output, b"the node is drained, and can be retired\n")
    for node in combination.nodes:
        node.kill_process()
    combination.assert_range(combination.start_node(successor), history.first_height, history.data_height)


def check_short_network(combination: Combination) -> None:
    """The only peer has only the data. Below the pin, each client refuses and writes nothing."""
    history, peer = combination.history, combination.create_node([], is_pinned=False)
    combination.post_data(combination.start_node(peer), history.data_height)
    timeout_s = REFUSAL_TIMEOUT_S if combination.is_above else STEP_TIMEOUT_S
    options = (*combination.network_options, f"--peer={peer.listen_address}", f"--timeout-s={timeout_s}")
    height, directory = history.data_height, combination.create_node().data_directory
    rebuild_options = (f"--data-dir={directory}", "--output=-", f"--from-height={height}", f"--until-height={height}")
    for command in (("get", height), ("rebuild", *rebuild_options)):
        if combination.is_above:
            assert_equal("the output", run_cistern(*command, *options, exit_code=3, message="pin"), b"")
        else:
            history.assert_stream(f"the output of {command[0]}", run_cistern(*command, *options), height, height)


def check_existing_output(combination: Combination) -> None:
    """A node behind its pin leaves its output unchanged, and continues it once a peer has the later blocks."""
    history, output_path = combination.history, create_path("blocks")
    node = combination.start_node(combination.create_node([], is_pinned=False), f"--output={output_path}")
    combination.post_data(node, history.data_height)
    assert_status(node, delivered_height=history.data_height).stop_process()
    node.genesis_path = combination.genesis_path
    combination.start_node(node, f"--output={output_path}")
    assert_status(node, header_height=None if combination.is_above else history.data_height)
    history.assert_stream("the output", output_path.read_bytes(), history.first_height, history.data_height)
    peer = combination.start_node(combination.create_node([node], is_pinned=False))
    combination.post_data(peer, history.tip_height)
    assert_status(node, delivered_height=history.tip_height).stop_process()
    history.assert_stream("the output", output_path.read_bytes(), history.first_height, history.tip_height)
    output_path.unlink()


def check_unlinked_proof(combination: Combination) -> None:
    """A node without the pin writes no link, so only the proof of the pinned block itself verifies."""
    history, height = combination.history, combination.history.data_height
    node = combination.create_imported_node([])
    node.genesis_path = combination.unpinned_path
    proof = run_cistern("get", height, "--proof", "--api", combination.start_node(node).api_address)
    body_bytes = len(history.get_record(height).body)
    report = f"valid: height {height}, block {history.block_ids[height]}, {body_bytes} body bytes\n"
    assert_equal(
        "the report", run_cistern("verify-proof", f"--genesis={node.genesis_path}", "-", stdin=proof).decode(), report
    )
    is_valid = IS_CONTROL or f'"{height}:' in combination.genesis_path.read_text()
    command = ("verify-proof", f"--genesis={combination.genesis_path}", "-")
    run_cistern(*command, stdin=proof, exit_code=0 if is_valid else 1, message="" if is_valid else "pin")


@dataclass(frozen=True)
class Case:
    command: str
    check: Callable[[Combination], None]
    networks: Sequence[str] = PEER_NETWORKS


partial = functools.partial
# A stopped node counts against a default drain for 10 minutes, so that case is the first of its network.
CASES = [
    Case("drain-default", partial(check_default_drain, has_quorum=True), ["coded-full"]),
    Case("drain-default", partial(check_default_drain, has_quorum=False), ["coded-storage"]),
    Case("verify-archive", check_verify_archive),
    Case("verify-network", partial(check_verify_network, has_until_epoch=False)),
    Case("verify-network-until", partial(check_verify_network, has_until_epoch=True)),
    Case("get", check_get),
    Case("rebuild", partial(check_rebuild, role="full", has_until_height=False)),
    Case("rebuild-until", partial(check_rebuild, role="full", has_until_height=True)),
    Case("rebuild-reader", partial(check_rebuild, role="reader", has_until_height=False)),
    Case("rebuild-reader-until", partial(check_rebuild, role="reader", has_until_height=True), ["coded-storage"]),
    Case("node-full-join", partial(check_join, role="full")),
    Case("node-storage-join", partial(check_join, role="storage")),
    Case("node-full-imported", partial(check_catch_up, role="full")),
    Case("node-storage-imported", partial(check_catch_up, role="storage")),
    Case("node-reader", check_reader),
    Case("node-archive", check_archive_node),
    Case("drain-named", check_named_drain, ["none"]),
    Case("clients-of-short-network", check_short_network, ["none"]),
    Case("node-output", check_existing_output, ["none"]),
    Case("import", partial(check_import, is_piped=False), ["none"]),
    Case("import-piped", partial(check_import, is_piped=True), ["none"]),
    Case("verify-directory", check_verify_directory, ["none"]),
    Case("verify-proof-unlinked", check_unlinked_proof, ["none"]),
    Case("feed", check_feed, ["none"]),
]
# The certificates of `sharded` exceed the storage cap, and any 64 volunteers recover them.
LEDGERS: dict[str, Callable[[], History]] = {
    "standard": partial(create_standard_history, 20),
    "cometbft": create_cometbft_history,
    "sharded": partial(create_standard_history, 1),
}
# Maps a pattern of combinations to the script of its open bug.
EXPECTED_FAILURES: dict[str, str] = {}
# These run only with CISTERN_PAIRS_SLOW=1.
SLOW_PATTERNS = ("*/coded-*",)


def run_combination(name: str, case: Case, combination: Combination) -> tuple[str, str]:
    """Prints the result. Returns `passed`, `expected` or `failed`, and the error."""
    start_time, result, detail = time.monotonic(), "passed", ""
    bug = next((bug for pattern, bug in EXPECTED_FAILURES.items() if fnmatch.fnmatch(name, pattern)), None)
    try:
        case.check(combination)
    except WrongResultError as error:
        result, detail = "expected" if bug else "failed", f": {error}"
    combination.remove_nodes()
    note = f" (expected to fail: {bug})" if bug else ""
    print(
        f"{name}: {'failed' if detail else 'passed'}{note} in {time.monotonic() - start_time:.1f} s{detail}", flush=True
    )
    return result, detail


def is_selected(name: str) -> bool:
    is_quick = not any(fnmatch.fnmatch(name, pattern) for pattern in SLOW_PATTERNS)
    return (IS_SLOW or is_quick) and NAME_FILTER.search(name) is not None


def run_ledger(ledger: str) -> Iterator[tuple[str, tuple[str, str]]]:
    """Yields the name and the result of each selected combination."""
    history = None
    for network_name in ("none", *PEER_NETWORKS):
        rows = [
            (name, case, pin)
            for case, pin in itertools.product(CASES, PINS)
            if network_name in case.networks and is_selected(name := f"{case.command}/{ledger}/{network_name}/{pin}")
        ]
        if not rows or (ledger == "sharded" and network_name not in CODED_NETWORKS):
            continue
        try:
            history = history or LEDGERS[ledger]()
        except WrongResultError as error:
            raise SetupError(str(error)) from error
        network = start_network(history, network_name)
        with ThreadPoolExecutor(WORKER_COUNT) as executor:
            futures = {
                name: executor.submit(run_combination, name, case, Combination(history, network, pin))
                for name, case, pin in rows
            }
        yield from ((name, future.result()) for name, future in futures.items())
        for node in network.nodes:
            node.delete_data()


@use_tmpfs()
def check_command_pairs() -> Verdict:
    get_manifest_key()
    with ThreadPoolExecutor(1 if IS_SLOW else len(LEDGERS)) as executor:
        results = dict(itertools.chain.from_iterable(executor.map(lambda name: list(run_ledger(name)), LEDGERS)))
    require_condition(results, f"no combination matches CISTERN_PAIRS_FILTER={NAME_FILTER.pattern!r}")
    errors = [name + detail for name, (result, detail) in results.items() if result == "failed"]
    counts = Counter(result for result, _ in results.values())
    return Verdict(
        not errors, "; ".join([f"{counts['passed']} passed, {counts['expected']} failed as expected", *errors])
    )


if __name__ == "__main__":
    run_long_check(check_command_pairs, 5400 if IS_SLOW else 600)
