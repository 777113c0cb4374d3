"""Scenarios in which the result of `POST /v1/blocks` must outlast a restart."""

import time

from ..driver import Driver
from ..network import Node
from ..workload import MAX_BATCH_BLOCKS

INITIAL_BLOCK_COUNT = 10
# The headers pass within a second, and the bodies would take over a minute.
PRIMARY_UPLOAD_LIMIT = "200KB/s"
HALT_OBSERVATION_S = 8
PRUNE_OBSERVATION_S = 2


def run_next_height(driver: Driver) -> None:
    """A replica has headers whose bodies exist nowhere. The ledger continues at each `next_height` that it gets."""
    primary, replica = driver.network.nodes
    tip_height = driver.ledger.get_tip_height()
    driver.start_node(primary, [], "--upload-limit", PRIMARY_UPLOAD_LIMIT)
    driver.start_node(replica, [primary])
    next_height = driver.submit_blocks(replica, range(INITIAL_BLOCK_COUNT)).next_height
    driver.submit_blocks(primary, range(tip_height))
    driver.wait_for_nodes("the headers arrive", [replica], lambda status: status.header_height == tip_height - 1)
    primary.stop_process()

    def submit_next_batch() -> list[str]:
        nonlocal next_height
        while next_height is not None and next_height <= tip_height:
            heights = range(next_height, min(tip_height + 1, next_height + MAX_BATCH_BLOCKS))
            next_height = driver.submit_blocks(replica, heights).next_height
            if next_height is not None and next_height <= heights.start:
                break
        return [] if next_height == tip_height + 1 else [f"{next_height=}"]

    driver.wait_until("next_height passes the tip", submit_next_batch)
    replica.stop_process()
    driver.start_node(replica, [])
    driver.create_client("below_next_height").read_stream(replica, 0, tip_height)


def run_lost_epoch(driver: Driver) -> None:
    """The only node has one slice of each epoch. It gets one epoch whole, and some blocks of another singly."""
    (node,) = driver.network.nodes
    first_end, second_end, third_end = (height + 1 for height in driver.ledger.epoch_last_heights)
    node.import_archive(driver.write_archive(driver.imported_block_count - 1))
    driver.start_node(node, [])
    single_heights = driver.generator.sample(range(second_end, third_end), 3)
    restore_blocks(driver, node, [range(first_end), *(range(height, height + 1) for height in single_heights)])
    driver.wait_for_nodes("epoch 1 raises the coverage alarm", [node], lambda status: bool(status.coverage_alarm))


def restore_blocks(driver: Driver, node: Node, batches: list[range]) -> None:
    for heights in batches:
        driver.submit_blocks(node, heights)
    time.sleep(PRUNE_OBSERVATION_S)
    driver.network.kill_nodes()
    driver.start_node(node, [])
    for heights in batches:
        driver.create_client("restored").read_stream(node, heights[0], heights[-1])


def run_fork(driver: Driver) -> None:
    """A ready node gets a certified fork, and is restarted as a service manager would."""
    (node,) = driver.network.nodes
    tip_height = driver.ledger.get_tip_height()
    driver.start_node(node, [])
    driver.submit_blocks(node, range(tip_height + 1))
    driver.wait_for_delivery([node], tip_height)
    height = driver.generator.randint(0, tip_height)
    record = driver.ledger.forge_record(height, "fork", driver.generator)
    driver.create_client().submit_blocks(node, range(height, height + 1), record, "fork")
    node.wait_for_halt("a node that got a conflicting certified record", expected_exit_code=1)

    node.start_process([])
    deadline_s = time.monotonic() + HALT_OBSERVATION_S
    while node.is_alive() and time.monotonic() < deadline_s:
        driver.client.probe_status(node)
        time.sleep(0.1)
    node.wait_for_halt("a restart after a certified fork", expected_exit_code=2, timeout_s=HALT_OBSERVATION_S)
