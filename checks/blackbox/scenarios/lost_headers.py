"""A node's file of old headers is truncated at a random offset, and the node must restore them from its only peer."""

import os

from ..driver import Driver
from ..faults import restore_snapshot, take_snapshot

TRIAL_COUNT = 12


def run_lost_headers(driver: Driver) -> None:
    peer, node = driver.network.nodes
    tip_height = driver.ledger.get_tip_height()
    driver.start_node(peer, [])
    driver.submit_blocks(peer, range(tip_height + 1))
    driver.start_node(node, [peer])
    driver.wait_for_delivery([node], tip_height)
    node.stop_process("terminate")
    take_snapshot(node)
    for trial in range(TRIAL_COUNT):
        restore_snapshot(node)
        is_running = trial % 2 == 0
        if is_running:
            driver.start_node(node, [peer])
        (path,) = node.data_directory.glob("headers/*.pack")
        size_bytes = driver.generator.randrange(path.stat().st_size)
        node.log_fault("damage", f"truncate {path.name} at {size_bytes}")
        os.truncate(path, size_bytes)
        if not is_running:
            driver.start_node(node, [peer])
        driver.wait_for_chain(node, tip_height)
        driver.client.read_header(node, driver.generator.randint(0, tip_height))
        node.stop_process()
