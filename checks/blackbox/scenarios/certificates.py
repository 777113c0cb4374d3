"""One node is given the certificates. Every node that was present then is lost or reinstalled."""

import functools

from ..driver import Driver, terminate_nodes
from ..network import Node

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
