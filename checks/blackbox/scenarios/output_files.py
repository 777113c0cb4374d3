"""Runs `rebuild --output` on files that exist already and are not the true chain."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Literal, get_args

from ..driver import RECOVERY_TIMEOUT_S, Driver
from ..events import CommandExit, ResumedOutput
from ..faults import flip_bit, wipe_directory
from ..formats import CHECKPOINT_INTERVAL, HEADER
from ..network import COMMAND_TIMEOUT_S, Node

ISOLATED_TIMEOUT_S = 3
REPAIR_TIMEOUT_S = 15
# "used" has written the same path before. "isolated" has imported the chain, and has no peer.
DirectoryState = Literal["new", "used", "isolated"]


@dataclass(frozen=True)
class OutputCase:
    description: str
    content: bytes
    # Whether every command must leave it unchanged, as a file with bytes that no peer can supply.
    is_foreign: bool = False
    must_complete: bool = False
    # Whether it lacks certificates that a peer has, which a command cannot insert.
    lacks_certificates: bool = False
    until_height: int | None = None


def generate_cases(driver: Driver, tip_height: int, posted_prefix: bytes) -> Iterator[OutputCase]:
    ledger, generator = driver.ledger, driver.generator
    prefix = ledger.encode_stream(0, CHECKPOINT_INTERVAL, generator, certified_fraction=1)
    suffix = ledger.encode_stream(CHECKPOINT_INTERVAL + 1, tip_height, generator, certified_fraction=1)
    yield OutputCase("a true prefix", prefix, must_complete=True)
    yield OutputCase("a true prefix with only the network's certificates", posted_prefix, must_complete=True)
    yield OutputCase("a torn last record", (prefix + suffix)[:-1])
    yield OutputCase("a false body", flip_bit(prefix + suffix, generator.randrange(len(prefix) // 4)))
    yield OutputCase("a false header", flip_bit(prefix + suffix, len(prefix) + generator.randrange(HEADER.size)))
    yield OutputCase("a zeroed sector", prefix + bytes(4096) + suffix[4096:])
    yield OutputCase("no first records", suffix)
    yield OutputCase("only later heights", suffix, until_height=CHECKPOINT_INTERVAL // 2)
    yield OutputCase(
        "a missing record",
        prefix + ledger.encode_stream(CHECKPOINT_INTERVAL + 2, tip_height, generator, certified_fraction=1),
    )
    for description, heights, is_certified in [
        ("an uncertified branch below the tip", range(tip_height - 9, tip_height - 4), False),
        ("an uncertified branch past the tip", range(tip_height - 9, tip_height + 9), False),
        ("uncertified records after the tip", range(tip_height + 1, tip_height + 9), False),
        ("another certified chain", range(tip_height + 9), True),
    ]:
        content = ledger.encode_stream(0, heights.start - 1, generator, certified_fraction=1) + ledger.forge_branch(
            heights, is_certified
        )
        yield OutputCase(description, content, is_foreign=is_certified)
    yield OutputCase("a text file", b"account,balance\n", is_foreign=True)
    yield OutputCase("a disk image", bytes(32768) + generator.randbytes(1 << 20), is_foreign=True)
    content = ledger.encode_stream(0, CHECKPOINT_INTERVAL, generator, certificate_interval=CHECKPOINT_INTERVAL)
    yield OutputCase("a true prefix without some certificates", content, is_foreign=True, lacks_certificates=True)


def run_output_files(driver: Driver) -> None:
    (source,) = driver.network.nodes
    tip_height = driver.ledger.get_tip_height()
    driver.start_node(source, [])
    prefix = driver.ledger.encode_stream(0, CHECKPOINT_INTERVAL, driver.generator)
    suffix = driver.ledger.encode_stream(CHECKPOINT_INTERVAL + 1, tip_height, driver.generator)
    driver.create_client().submit_blocks(source, range(tip_height + 1), prefix + suffix)
    archive = driver.write_archive(tip_height)

    def run_case(index: int, case: OutputCase, state: DirectoryState) -> None:
        node = Node(driver.environment, index, has_output=True)
        assert node.output_path is not None
        if state == "isolated":
            node.import_archive(archive)
        elif state == "used":
            node.run_command("rebuild into a new file", ["rebuild", *node.get_node_arguments([source])], 0)
        node.output_path.write_bytes(case.content)
        seed_peers, timeout_s = ([], ISOLATED_TIMEOUT_S) if state == "isolated" else ([source], REPAIR_TIMEOUT_S)
        must_complete = case.must_complete and state != "isolated"
        arguments = ["rebuild", "--timeout-s", str(RECOVERY_TIMEOUT_S if must_complete else timeout_s)]
        arguments += ["--from-height", "0"] if case.until_height is None else ["--until-height", str(case.until_height)]
        with node.run_in_background(arguments + node.get_node_arguments(seed_peers)) as process:
            exit_code = process.wait(COMMAND_TIMEOUT_S)
        content = node.output_path.read_bytes() if node.output_path.exists() else b""
        event = ResumedOutput(
            description=f"{case.description}, {state} data directory",
            is_foreign=case.is_foreign,
            must_complete=must_complete,
            exit_code=exit_code,
            is_unchanged=content == case.content,
            until_height=case.until_height or tip_height,
            lost_heights=sorted(driver.ledger.find_blocks(case.content) - driver.ledger.find_blocks(content)),
            output=node.read_output(node.output_path),
        )
        driver.environment.log.write_event(event)
        if case.lacks_certificates and seed_peers:
            driver.environment.log.write_event(CommandExit(node.name, event.description, exit_code, 1))
        node.output_path.unlink(missing_ok=True)
        wipe_directory(node)

    runs = [(case, state) for case in generate_cases(driver, tip_height, prefix) for state in get_args(DirectoryState)]
    with ThreadPoolExecutor(8) as executor:
        for future in [executor.submit(run_case, index, *run) for index, run in enumerate(runs, 1)]:
            future.result()
