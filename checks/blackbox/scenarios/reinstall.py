"""A host with many identities joins a small network, whose nodes then lose their raw blocks in turn. It leaves."""

import time

from ..driver import RECOVERY_TIMEOUT_S, Driver, report_phase, terminate_nodes
from ..faults import flip_stored_bit, wipe_directory
from ..newcomers import Newcomer

# With the independent nodes, their distinct slices exceed `min_saved_slices`.
IDENTITY_COUNT = 200
# The operator's pause between two nodes.
REINSTALL_INTERVAL_S = 2
NEWCOMER_MEMORY_LIMIT_BYTES = 256 << 20


def run_reinstall(driver: Driver) -> None:
    network, generator = driver.network, driver.generator
    nodes = list(network.nodes)
    tip_height = driver.ledger.get_tip_height()
    for node in nodes:
        driver.start_node(node, network.draw_seed_peers(generator))
    driver.submit_blocks(nodes[0], range(tip_height + 1))
    identities = network.add_host(IDENTITY_COUNT)
    network.start_nodes(identities, generator)
    driver.wait_for_delivery(network.nodes, tip_height)

    report_phase("reinstalling or damaging each independent node")
    for node in nodes:
        node.stop_process("terminate")
        if node.index % 3:
            wipe_directory(node)
        else:
            flip_stored_bit(node, generator)
        driver.start_node(node, [peer for peer in nodes if peer is not node])
        driver.wait_for_delivery([node], tip_height)
        driver.wait_for_chain(node, tip_height)
        time.sleep(REINSTALL_INTERVAL_S)
    for node in network.nodes:
        driver.client.probe_status(node)
    identities[0].verify_archive(driver.write_archive(tip_height), nodes, is_saved=False)

    report_phase("the host and 40% of the independent nodes leave")
    generator.shuffle(nodes)
    terminate_nodes(identities + nodes[: len(nodes) * 2 // 5])
    survivors = network.get_running_nodes()
    if driver.create_client("recovered").read_stream(survivors[0], 0, tip_height).is_complete():
        index = len(network.nodes)
        newcomer = Newcomer(driver.environment, index, survivors, RECOVERY_TIMEOUT_S, NEWCOMER_MEMORY_LIMIT_BYTES)
        newcomer.rebuild_to_file(is_rebuildable=True)

    report_phase("reading the chain from each independent node alone")
    terminate_nodes(survivors)
    for node in nodes:
        driver.start_node(node, [])
        is_complete = driver.create_client("unpruned").read_stream(node, 0, tip_height).is_complete()
        node.stop_process()
        if not is_complete:
            break
