"""Derives the schedule of an irregular chain, and runs nodes with it, with none, and with one that is too strict."""

import random
import time
import tomllib
from collections.abc import Iterable
from typing import Any

from ..client import send_request
from ..commands import run_command, write_genesis
from ..driver import REQUIRED_REQUEST_TIMEOUT_S, Driver, report_phase
from ..events import Block
from ..faults import FaultInjector, wipe_directory
from ..formats import CHECKPOINT_INTERVAL
from ..network import Node
from ..workers import repeat_steps

FAULT_DURATION_S = 20
UNAVAILABLE_TIMEOUT_S = 10


def is_scheduled(table: dict[str, Any], height: int) -> bool:
    """Evaluates `[certificates]` as docs/certificates.md defines it, without checkpoints and handovers."""
    rules = table.get("schedule") or [table | {"from_height": 0}]
    rule = [rule for rule in rules if rule["from_height"] <= height][-1]
    if "bitmap" in rule:
        return bool(int.from_bytes(bytes.fromhex(rule["bitmap"]), "little") >> (height - rule["from_height"]) & 1)
    return bool(height % rule["interval"] == rule.get("offset", 0)) and height not in rule.get("exceptions", [])


def list_certified(blocks: Iterable[Block]) -> list[int]:
    return [block.height for block in blocks if block.certificate == "valid"]


def use_genesis(driver: Driver, name: str, tables: str) -> None:
    path = write_genesis(driver.environment, name, driver.ledger.genesis.format_toml(tables=tables))
    for node in driver.network.nodes:
        node.stop_process()
        node.genesis_path = path


def rebuild_output(
    driver: Driver, node: Node, seeds: list[Node], timeout_s: int, *flags: str
) -> tuple[int, list[Block]]:
    wipe_directory(node)
    path = node.data_directory.with_suffix(".blocks")
    path.unlink(missing_ok=True)
    arguments = ["rebuild", "--output", str(path), "--timeout-s", str(timeout_s), *node.get_node_arguments(seeds)]
    with node.run_in_background([*arguments, *flags]) as process:
        exit_code = process.wait()
    output = node.read_output(path)
    driver.environment.log.write_event(output)
    return exit_code, output.blocks


def run_schedule(driver: Driver) -> None:
    *nodes, newcomer = driver.network.nodes
    ledger, environment, tip_height = driver.ledger, driver.environment, driver.ledger.get_tip_height()
    heights, archive = range(tip_height + 1), driver.write_archive(tip_height)
    stream = archive.read_bytes()
    certified_heights = list_certified(environment.parser.parse_stream(stream)[0])
    bare_height = min(set(heights) - set(certified_heights))

    report_phase("a derived schedule under faults")
    table = run_command(
        environment, "certificate-schedule", "--genesis", newcomer.genesis_path, archive
    ).stdout.decode()
    rules = tomllib.loads(table)["certificates"]
    scheduled_heights = [
        height
        for height in heights
        if is_scheduled(rules, height) or height % CHECKPOINT_INTERVAL == 0 or ledger.genesis.is_handover(height)
    ]
    driver.log_answer("certificate-schedule lists the certified heights", scheduled_heights, certified_heights)
    use_genesis(driver, "derived", table)
    for node in nodes:
        driver.start_node(node, driver.network.get_running_nodes())
    sparse_stream = ledger.encode_stream(0, tip_height, driver.generator, certified_fraction=0)
    code = driver.create_client().submit_blocks(nodes[0], heights, sparse_stream, "cut").code
    driver.log_answer("a POST without a scheduled certificate is refused", code, 400)
    newcomer.run_command("import without a scheduled certificate", ["import", "-"], 1, sparse_stream)
    driver.create_client().submit_blocks(nodes[0], heights, stream)
    read_under_faults(driver, nodes, certified_heights)
    exit_code, blocks = rebuild_output(driver, newcomer, nodes[1:], REQUIRED_REQUEST_TIMEOUT_S)
    driver.log_answer("a rebuild has the schedule", [exit_code, list_certified(blocks)], [0, certified_heights])

    report_phase("no schedule for a sparse ledger")
    use_genesis(driver, "none", "")
    source, follower = nodes[:2]
    for node in (source, follower):
        wipe_directory(node)
        driver.start_node(node, driver.network.get_running_nodes())
    driver.create_client().submit_blocks(source, heights, stream)
    source.stop_process()
    driver.start_node(source, [follower])
    blocks = driver.create_client("acknowledged").read_stream(source, 0, tip_height).blocks
    driver.log_answer("a node returns posted blocks as it got them", list_certified(blocks), certified_heights)
    driver.wait_for_nodes("the follower stores the chain", [follower], lambda status: status.held_height == tip_height)
    response = send_request(follower, f"/v1/blocks/{bare_height}", REQUIRED_REQUEST_TIMEOUT_S)
    answer = [response.code, b"--allow-missing-certificates" in response.body]
    driver.log_answer("another node refuses an uncertified block, and names the remedy", answer, [503, True])
    exit_code, blocks = rebuild_output(driver, newcomer, [source], UNAVAILABLE_TIMEOUT_S)
    driver.log_answer("a rebuild stops at an uncertified block", [exit_code, len(blocks)], [3, bare_height])

    report_phase("a schedule whose certificates one POST restores")
    use_genesis(driver, "dense", "[certificates]\ninterval = 1\n")
    for node in (source, follower):
        driver.start_node(node, driver.network.get_running_nodes())
        code = driver.create_client().read_block(node, bare_height).code
        driver.log_answer("a block without its scheduled certificate is unavailable", code, 503)
    dense_stream = ledger.encode_stream(0, tip_height, driver.generator, certified_fraction=1)
    driver.create_client().submit_blocks(follower, heights, dense_stream)
    driver.wait_for_chain(source, tip_height)
    follower.stop_process()
    driver.create_client("certified").read_stream(source, 0, tip_height)


def read_under_faults(driver: Driver, nodes: list[Node], certified_heights: list[int]) -> None:
    tip_height, scheduled_heights = certified_heights[-1], set(certified_heights)

    def read_range(generator: random.Random) -> None:
        read = driver.client.read_stream(generator.choice(nodes), generator.randint(0, tip_height), tip_height)
        omitted = [b.height for b in read.blocks if b.certificate != "valid" and b.height in scheduled_heights]
        driver.log_answer("no read omits a scheduled certificate", omitted, [], read.node)

    injector = FaultInjector(driver.network, driver.client, 0.3, 3, is_isolated=True)
    with repeat_steps([read_range] * 3, 0.05, driver.generator), injector.inject_faults(driver.generator):
        time.sleep(FAULT_DURATION_S)
