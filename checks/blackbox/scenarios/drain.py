"""Nodes that hold the only copy of acknowledged blocks are drained and deleted, while their successors fail."""

import random
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace

from ..commands import format_api_arguments, run_command
from ..driver import RECOVERY_TIMEOUT_S, Driver, report_phase
from ..faults import restore_snapshot, take_snapshot, wipe_directory
from ..firewall import CUT_OFF_KINDS, cut_off_node, reconnect_node
from ..network import Node
from ..workers import repeat_steps

NAMED_ROUND_COUNT = 5
SUCCESSOR_FAULT_COUNT = 3
# A round's blocks then take a few seconds, in which the faults occur.
UPLOAD_LIMIT = "2MB/s"
REFUSAL_TIMEOUT_S = 4
# The leaving node sees the reset of a killed successor's connection within this time.
DISCONNECT_DELAY_S = 1.5
ISOLATED_READ_TIMEOUT_S = 15


def run_drain_command(driver: Driver, node: Node, successors: list[Node], timeout_s: int) -> int:
    arguments = [argument for peer in successors for argument in ("--successor", peer.get_listen_address())]
    arguments += [*format_api_arguments(node), "--timeout-s", str(timeout_s)]
    return run_command(driver.environment, "drain", *arguments).returncode


class DrainRounds:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._generator = driver.generator
        self._nodes = list(driver.network.nodes)
        self._next_height = 0
        self._round_blocks = driver.ledger.get_tip_height() // (NAMED_ROUND_COUNT + 3)

    def run_rounds(self) -> None:
        self._start_nodes()
        self._drain_mutually()
        self._drain_to_quorum()
        for _ in range(NAMED_ROUND_COUNT):
            self._drain_to_successors()

    def _start_nodes(self) -> None:
        for node in self._nodes:
            node.extra_arguments = ["--upload-limit", UPLOAD_LIMIT]
            self._driver.start_node(node, [peer for peer in self._nodes if peer is not node])

    def _submit_blocks(self, node: Node, block_count: int) -> int | None:
        heights = range(self._next_height, self._next_height + block_count)
        submission = self._driver.submit_blocks(node, heights)
        if submission.code == 409:
            submission = self._driver.submit_blocks(node, range(submission.next_height or 0, heights.stop))
        if submission.code == 200:
            self._next_height = heights.stop
        return submission.code

    def _drain_mutually(self) -> None:
        report_phase("two nodes drain to each other, restart, and cancel")
        driver, pair = self._driver, self._nodes[:2]
        self._submit_blocks(pair[0], self._round_blocks)
        with ThreadPoolExecutor(2) as executor:
            codes = list(executor.map(run_drain_command, [driver] * 2, pair, [pair[1:], pair[:1]], [8, 8]))
        driver.log_answer("at most one of two mutual drains succeeds", sorted(codes) in ([0, 3], [3, 3]), True)
        for node in pair:
            node.stop_process()
            driver.start_node(node, self._nodes[2:])
            status = driver.client.probe_status(node)
            answer = [self._submit_blocks(node, 1), status and status.ready]
            driver.log_answer("a restarted leaving node refuses blocks, and is not ready", answer, [503, False])
            exit_code = run_command(driver.environment, "drain", "--cancel", *format_api_arguments(node)).returncode
            node.stop_process()
            driver.start_node(node, self._nodes[2:])
            driver.log_answer("a cancelled drain stays cancelled", [exit_code, self._submit_blocks(node, 1)], [0, 200])

    def _drain_to_quorum(self) -> None:
        report_phase("a drain with no named successor")
        driver, leaving = self._driver, self._nodes.pop()
        kind = self._generator.choice(CUT_OFF_KINDS)
        minority = self._generator.sample(self._nodes, 2)
        majority = [node for node in self._nodes if node not in minority]
        for node in majority:
            cut_off_node(node, kind)
        self._submit_blocks(leaving, self._round_blocks)
        exit_code = run_drain_command(driver, leaving, [], 3 * REFUSAL_TIMEOUT_S)
        driver.log_answer("a minority of peers ends no drain", exit_code, 3, kind)
        for node in majority:
            reconnect_node(node, kind)
        driver.log_answer(
            "a drain ends after the faults", run_drain_command(driver, leaving, [], RECOVERY_TIMEOUT_S), 0
        )
        self._delete_node(leaving)
        client = replace(driver.client, timeout_s=ISOLATED_READ_TIMEOUT_S)
        holder_count = 0
        for node in self._nodes:
            driver.start_node(node, [])
            holder_count += client.read_stream(node, 0, self._next_height - 1).is_complete()
            node.stop_process()
        driver.log_answer("most peers hold what was drained", 2 * holder_count > len(self._nodes), True)

    def _drain_to_successors(self) -> None:
        report_phase("a drain to named successors, beside POSTs and faults")
        driver = self._driver
        self._start_nodes()
        leaving = self._nodes.pop(self._generator.randrange(len(self._nodes)))
        successors = self._generator.sample(self._nodes, self._generator.randint(1, 2))
        for node in successors:
            node.stop_process()
            take_snapshot(node)
            driver.start_node(node, [leaving])
        kind = self._generator.choice(CUT_OFF_KINDS)
        cut_off_node(leaving, kind)
        self._submit_blocks(leaving, self._round_blocks - 20)
        max_height = self._next_height + 20

        def submit_block(_: random.Random) -> None:
            if self._next_height < max_height:
                self._submit_blocks(leaving, 1)

        with repeat_steps([submit_block], 0.005, self._generator):
            time.sleep(self._generator.uniform(0, 0.15))
            exit_code = run_drain_command(driver, leaving, successors, REFUSAL_TIMEOUT_S)
        driver.log_answer("a node that is cut off is not drained", exit_code, 3, kind)
        reconnect_node(leaving, kind)
        if self._generator.random() < 0.7:
            leaving.stop_process()
            driver.start_node(leaving, successors)
        with ThreadPoolExecutor(1) as executor:
            drain = executor.submit(run_drain_command, driver, leaving, successors, RECOVERY_TIMEOUT_S)
            for _ in range(SUCCESSOR_FAULT_COUNT):
                self._fail_successor(self._generator.choice(successors), leaving, drain)
            driver.log_answer("a drain ends after the faults", drain.result(), 0)
        self._delete_node(leaving)
        for node in successors:
            driver.start_node(node, [])
            driver.create_client("drained").read_stream(node, 0, self._next_height - 1)
            node.stop_process()
        # The next round's leaving node may be any, so all catch up.
        self._start_nodes()
        height = self._next_height - 1
        driver.wait_for_nodes("all hold the drained blocks", self._nodes, lambda status: status.held_height == height)
        driver.network.kill_nodes()

    def _fail_successor(self, node: Node, leaving: Node, drain: Future[int]) -> None:
        """A disk is lost only if the drain still runs once the leaving node has seen the successor's end."""
        deadline_s = time.monotonic() + self._generator.uniform(0, 4)
        while time.monotonic() < deadline_s and not drain.done():
            time.sleep(0.005)
        if drain.done():
            return
        fault = self._generator.choice(["kill", "pause", "wipe", "old_disk"])
        if fault == "pause":
            node.set_paused(True)
            time.sleep(DISCONNECT_DELAY_S)
            node.set_paused(False)
            return
        node.stop_process()
        time.sleep(DISCONNECT_DELAY_S)
        if drain.done():
            return
        if fault == "wipe":
            wipe_directory(node)
        elif fault == "old_disk":
            restore_snapshot(node)
        self._driver.start_node(node, [leaving])

    def _delete_node(self, leaving: Node) -> None:
        leaving.stop_process()
        self._driver.network.kill_nodes()
        wipe_directory(leaving)
