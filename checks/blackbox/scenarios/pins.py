"""Forks before and after `clear-fork`, a genesis file's pin beside a long-range fork, and the trusting period."""

import shutil
import time

from blake3 import blake3

from ..client import send_request
from ..commands import run_command, write_genesis
from ..driver import REQUIRED_REQUEST_TIMEOUT_S, Driver, report_phase
from ..faults import restore_snapshot, take_snapshot, wipe_directory
from ..firewall import cut_off_node, reconnect_node
from ..formats import TERM_BLOCKS
from ..network import Node, format_peer_arguments
from .schedule import UNAVAILABLE_TIMEOUT_S, rebuild_output

OBSERVATION_S = 4
HALT_TIMEOUT_S = 60
LOST_PATHS = ["", "headers/tip", "headers/0000000000.pack", "headers", "headers raw", "headers superblock superblock.1"]
# The false branch is longer than the true chain by this much.
WITHHELD_BLOCKS = 5
TRUSTING_PERIOD_BLOCKS = 3 * TERM_BLOCKS


class Pins:
    """The node of the false branch is never probed, so the log has only clients of the true chain."""

    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._ledger = driver.ledger
        self._subject, self._true_peer, self._false_peer, self._newcomer = driver.network.nodes
        self._tip_height = driver.ledger.get_tip_height() - WITHHELD_BLOCKS
        self._fork_height = driver.generator.randint(10, self._tip_height - 2 * TRUSTING_PERIOD_BLOCKS)
        self._fork_height -= driver.ledger.genesis.is_handover(self._fork_height)

    def run_phases(self) -> None:
        pin_height = self._driver.generator.randint(self._fork_height, self._tip_height)
        true_pin = f"{pin_height}:{blake3(self._ledger.get_block(pin_height).header).hexdigest()}"
        self._set_genesis_keys(self._true_peer, f'pin = "{true_pin}"\n')
        self._load_true_chain(self._true_peer)
        heights = range(self._fork_height, self._tip_height + WITHHELD_BLOCKS + 1)
        self._start_false_peer(self._ledger.forge_branch(heights, is_certified=True))
        self._clear_fork()
        self._join_with_pin(true_pin)
        self._start_false_peer(self._ledger.forge_long_range_branch(heights))
        self._join_with_pin(true_pin)
        self._outlast_trusting_period()

    def _set_genesis_keys(self, node: Node, keys: str) -> None:
        node.genesis_path = write_genesis(self._driver.environment, node.name, self._ledger.genesis.format_toml(keys))

    def _load_true_chain(self, node: Node) -> None:
        self._driver.start_node(node, [])
        self._driver.submit_blocks(node, range(self._tip_height + 1))

    def _start_false_peer(self, branch: bytes) -> None:
        """Its own pin keeps it from halting on the true chain."""
        self._false_peer.stop_process()
        wipe_directory(self._false_peer)
        self._false_peer.log_fault("false_branch", self._false_peer.address)
        header_bytes = len(self._ledger.get_block(self._fork_height).header)
        false_id = blake3(branch[:header_bytes]).hexdigest()
        self._set_genesis_keys(self._false_peer, f'pin = "{self._fork_height}:{false_id}"\n')
        stream = self._ledger.encode_stream(0, self._fork_height - 1, self._driver.generator) + branch
        self._false_peer.start_process([])
        self._driver.wait_until(
            "the false peer has its branch",
            lambda: [] if send_request(self._false_peer, "/v1/blocks", 60, stream).code == 200 else ["false peer"],
        )

    def _submit_fork(self, height: int) -> int | None:
        """`check_fork_halts` judges the label "fork", after which a node may never be ready again."""
        record = self._ledger.forge_record(height, "fork", self._driver.generator)
        heights = range(height, height + 1)
        return self._driver.create_client().submit_blocks(self._subject, heights, record, "pinned_fork").code

    def _observe_subject(self, subject: str) -> None:
        """Any false block in these reads breaches `check_true_blocks`."""
        deadline_s = time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline_s:
            height = self._driver.generator.randint(self._fork_height, self._tip_height + WITHHELD_BLOCKS)
            self._driver.client.read_block(self._subject, height)
            self._driver.client.read_header(self._subject, height)
            time.sleep(0.02)
        self._driver.log_answer(subject, self._subject.is_alive(), True)

    def _clear_fork(self) -> None:
        report_phase("a peer's fork halts a node, and clear-fork pins the held chain")
        driver, node = self._driver, self._subject
        self._load_true_chain(node)
        node.stop_process()
        node.start_process([self._false_peer])
        node.wait_for_halt("a peer shows a fork within the trusting period", 1, HALT_TIMEOUT_S)
        node.start_process([])
        node.wait_for_halt("a restart before clear-fork", 2, HALT_TIMEOUT_S)
        node.run_command("clear-fork", ["clear-fork"], 0)
        take_snapshot(node)
        for lost_paths in LOST_PATHS:
            report_phase(f"a pinned node without {lost_paths!r} meets only the false branch")
            restore_snapshot(node)
            for path in (node.data_directory / name for name in lost_paths.split()):
                node.log_fault("damage", f"delete {path.name}")
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            cut_off_node(self._true_peer, "reject")
            driver.start_node(node, [self._false_peer, self._true_peer])
            self._submit_fork(self._fork_height)
            self._observe_subject("a cleared fork halts nothing")
            reconnect_node(self._true_peer, "reject")
            driver.wait_for_chain(node, self._tip_height)
            node.stop_process()
        restore_snapshot(node)
        cut_off_node(node, "reject")
        driver.start_node(node, [])
        # The default pin is the held block at the conflict that the node saw, which may be its tip.
        driver.submit_blocks(node, range(self._tip_height + 1, self._tip_height + 3))
        self._submit_fork(self._tip_height + 2)
        node.wait_for_halt("a fork that descends from the pin", 1, HALT_TIMEOUT_S)
        reconnect_node(node, "reject")

    def _join_with_pin(self, pin: str) -> None:
        report_phase("a newcomer with a pin beside a long-range fork")
        driver, node, environment = self._driver, self._newcomer, self._driver.environment
        self._set_genesis_keys(node, f'pin = "{pin}"\n')
        cut_off_node(self._true_peer, "reject")
        exit_code, _ = rebuild_output(driver, node, [self._false_peer], UNAVAILABLE_TIMEOUT_S)
        driver.log_answer("a rebuild refuses a branch that lacks the pin", exit_code, 3)
        height = driver.generator.randint(self._fork_height, self._tip_height)
        arguments = ["--genesis", node.genesis_path, *format_peer_arguments([self._false_peer]), "--timeout-s", 5]
        result = run_command(environment, "get", height, *arguments)
        driver.log_answer("get refuses a branch that lacks the pin", [result.returncode, len(result.stdout)], [3, 0])
        reconnect_node(self._true_peer, "reject")
        for peer, expected_exit_code in [(self._false_peer, 1), (self._true_peer, 0)]:
            proof = send_request(peer, f"/v1/blocks/{height}/proof", REQUIRED_REQUEST_TIMEOUT_S)
            result = run_command(environment, "verify-proof", "--genesis", node.genesis_path, "-", stdin=proof.body)
            answer = [proof.code, result.returncode]
            driver.log_answer("verify-proof accepts only the pinned branch", answer, [200, expected_exit_code])
        exit_code, blocks = rebuild_output(
            driver, node, [self._false_peer, self._true_peer], REQUIRED_REQUEST_TIMEOUT_S
        )
        driver.log_answer("a rebuild follows the pin", [exit_code, len(blocks)], [0, self._tip_height + 1])

    def _outlast_trusting_period(self) -> None:
        report_phase("retired validators within and after the trusting period")
        driver, node = self._driver, self._subject
        wipe_directory(node)
        period_s = TRUSTING_PERIOD_BLOCKS * self._ledger.genesis.block_interval_ms // 1000
        self._set_genesis_keys(node, f"trusting_period_s = {period_s}\n")
        self._load_true_chain(node)
        node.stop_process()
        driver.start_node(node, [self._false_peer])
        driver.log_answer("a fork after the trusting period is refused", self._submit_fork(self._fork_height), 400)
        self._observe_subject("a fork after the trusting period halts nothing")
        driver.create_client("recovered").read_stream(node, 0, self._tip_height)
        self._submit_fork(self._tip_height - driver.generator.randint(TERM_BLOCKS, 2 * TERM_BLOCKS))
        node.wait_for_halt("a fork by validators that retired within the trusting period", 1, HALT_TIMEOUT_S)
