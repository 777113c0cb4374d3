"""One node is given the certificates, and is among the 40% that are then lost."""

import functools
import subprocess

from ..client import send_request
from ..driver import REQUIRED_REQUEST_TIMEOUT_S, Driver, terminate_nodes
from ..events import ProofCheck
from ..faults import flip_bit
from ..network import COMMAND_TIMEOUT_S, Node

SAMPLED_HEIGHT_COUNT = 24


def run_certificates(driver: Driver) -> None:
    *nodes, newcomer = driver.network.nodes
    tip_height = driver.ledger.get_tip_height()
    for node in nodes:
        driver.start_node(node, driver.network.get_running_nodes())
    heights = driver.submit_blocks(nodes[0], range(tip_height + 1)).certified_heights
    driver.wait_for_delivery(nodes, tip_height)
    read_certificates(driver, nodes[:1], heights)
    for node in nodes[1:]:
        driver.wait_until("the certificates arrive", functools.partial(list_uncertified, driver, node, heights))

    terminate_nodes(nodes)
    survivors = nodes[len(nodes) * 2 // 5 :]
    for node in [*survivors, newcomer]:
        driver.start_node(node, driver.network.get_running_nodes())
    driver.wait_for_delivery([*survivors, newcomer], tip_height)
    read_certificates(driver, survivors, heights)
    verify_proofs(driver, survivors, tip_height)
    driver.wait_until("a newcomer gets the certificates", lambda: list_uncertified(driver, newcomer, heights))


def list_uncertified(driver: Driver, node: Node, heights: list[int]) -> list[str]:
    """Names the first of `heights` that `node` returns without its certificate."""
    client = driver.create_client()
    missing_heights = (height for height in heights if not client.read_block(node, height).is_certified())
    return next(([f"{node.name}: height {height}"] for height in missing_heights), [])


def read_certificates(driver: Driver, nodes: list[Node], heights: list[int]) -> None:
    client = driver.create_client("certified")
    for height in driver.generator.sample(heights, SAMPLED_HEIGHT_COUNT):
        client.read_block(driver.generator.choice(nodes), height)


def verify_proofs(driver: Driver, nodes: list[Node], max_height: int) -> None:
    environment, generator = driver.environment, driver.generator
    command = [str(environment.binary), "verify-proof", "--genesis", str(environment.get_genesis_path()), "--body", "-"]
    for height in [0, max_height, *generator.sample(range(max_height), SAMPLED_HEIGHT_COUNT)]:
        node = generator.choice(nodes)
        proof = send_request(node, f"/v1/blocks/{height}/proof", REQUIRED_REQUEST_TIMEOUT_S).body
        altered_proofs = [flip_bit(proof, generator.randrange(len(proof)))] if proof else []
        for content in [proof, *altered_proofs]:
            arguments = [*command, "--height", str(height)]
            result = subprocess.run(arguments, input=content, capture_output=True, timeout=COMMAND_TIMEOUT_S)
            has_true_body = result.stdout == driver.ledger.get_block(height).body
            environment.log.write_event(
                ProofCheck(node.name, height, content != proof, result.returncode, has_true_body)
            )
