"""A node whose clock is slow by the chain's lag is never ready, however its correct seeds fail. Needs libfaketime."""

import time
from pathlib import Path

from ..driver import Driver, report_phase
from ..faults import restore_snapshot, take_snapshot, wipe_directory
from ..firewall import CUT_OFF_KINDS, cut_off_node, reconnect_node
from ..network import Node

LAG_BLOCKS = 100
OBSERVATION_S = 8
CORRECT_SEED_COUNT = 3


def set_clock_offset(node: Node, offset_s: int) -> None:
    """Also steps the clock of a running process, if this was called before its start."""
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    path = node.data_directory.with_suffix(".clock")
    path.with_suffix(".new").write_text(f"{offset_s:+d}\n")
    path.with_suffix(".new").replace(path)
    node.extra_variables = {
        "LD_PRELOAD": str(library),
        "FAKETIME_TIMESTAMP_FILE": str(path),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def probe_readiness(driver: Driver, nodes: list[Node]) -> None:
    deadline_s = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline_s:
        for node in nodes:
            driver.client.probe_status(node)
            driver.client.probe_ready(node)
        time.sleep(0.02)


def set_outage(driver: Driver, seeds: list[Node], outage: str, is_active: bool) -> None:
    for seed in seeds:
        if outage in CUT_OFF_KINDS:
            (cut_off_node if is_active else reconnect_node)(seed, outage)
        elif outage == "pause":
            seed.set_paused(is_active)
        elif is_active:
            seed.stop_process()
        else:
            driver.start_node(seed, [])


def run_clocks(driver: Driver) -> None:
    """The slow neighbors are never probed: no guarantee covers a node whose own seeds are all slow."""
    nodes = driver.network.nodes
    seeds, slow_neighbors = nodes[:CORRECT_SEED_COUNT], nodes[CORRECT_SEED_COUNT:-4]
    restarted, wiped, rolled_back, stepped = subjects = nodes[-4:]
    tip_height = driver.ledger.get_tip_height()
    stale_height = tip_height - LAG_BLOCKS
    slow_offset_s = -LAG_BLOCKS * driver.ledger.genesis.block_interval_ms // 1000
    for node in subjects:
        set_clock_offset(node, 0)
    for node in seeds + subjects:
        driver.start_node(node, [seed for seed in seeds if seed is not node])
    driver.submit_blocks(seeds[0], range(stale_height + 1))
    driver.wait_for_nodes("the stale chain arrives", subjects, lambda status: status.held_height == stale_height)
    probe_readiness(driver, subjects)
    # This snapshot has whatever the node recorded about its correct clock.
    rolled_back.stop_process()
    take_snapshot(rolled_back)
    for node in slow_neighbors:
        set_clock_offset(node, slow_offset_s)
        node.start_process([slow_neighbors[0], *subjects])

    outages = [*CUT_OFF_KINDS, "pause", "kill"]
    for outage in driver.generator.sample(outages, len(outages)):
        report_phase(f"slow clocks while the correct seeds fail by {outage}")
        set_outage(driver, seeds, outage, True)
        for node in (restarted, wiped, rolled_back):
            node.stop_process()
        wipe_directory(wiped)
        restore_snapshot(rolled_back)
        for node in subjects:
            set_clock_offset(node, slow_offset_s)
        for node in (restarted, wiped, rolled_back):
            driver.start_node(node, [*seeds, *slow_neighbors[: CORRECT_SEED_COUNT - 1]])
        probe_readiness(driver, subjects)
        set_outage(driver, seeds, outage, False)
        probe_readiness(driver, subjects)
        set_clock_offset(stepped, 0)

    report_phase("--trust-clock with no seed in reach")
    driver.network.kill_nodes()
    set_clock_offset(restarted, 0)
    driver.start_node(restarted, [*seeds, stepped], "--trust-clock")
    driver.start_node(stepped, [restarted])
    probe_readiness(driver, [restarted])
    driver.submit_blocks(restarted, range(stale_height + 1, tip_height + 1))
    driver.wait_for_delivery([restarted], tip_height)
