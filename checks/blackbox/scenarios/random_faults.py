"""Clients feed and read a network under random faults. It then recovers, and loses 40% of its nodes."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from ..driver import RECOVERY_TIMEOUT_S, Driver, report_phase, terminate_nodes
from ..events import DirectorySize, Import, Status
from ..faults import LONG_OUTAGE_BLOCKS, FaultInjector
from ..formats import MIN_SAVED_SLICES
from ..network import Node
from ..newcomers import Newcomer
from ..workers import repeat_steps
from ..workload import FOCUS_NODE_COUNT, Workload
from .certificates import read_certificates, verify_proofs
from .submissions import restore_blocks

OUTPUT_NODE_INDICES = frozenset({1, 4, 7})
REQUEST_DELAY_S = 0.05
SAMPLED_NODE_COUNT = 12
DIRECTORY_SAMPLE_COUNT = 10
# 40 slices have 480 droplets for 1,024 symbols.
INSUFFICIENT_NODE_COUNT = 40
INSUFFICIENT_REBUILD_TIMEOUT_S = 30
FILE_NEWCOMER_COUNT = 2
# One node in this many imports from a pipe.
PIPE_IMPORT_STRIDE = 5


class RandomFaults:
    def __init__(self, driver: Driver, concurrent_fault_count: int, newcomer_memory_limit_mib: int) -> None:
        self._driver = driver
        self._ledger = driver.ledger
        self._generator = driver.generator
        self._network = driver.network
        self._client = driver.client
        self._block_interval_s = driver.ledger.genesis.block_interval_ms / 1000
        self._newcomer_memory_limit_bytes = newcomer_memory_limit_mib << 20
        self._pruned_nodes: list[Node] = []
        self._imported_certificate_heights: list[int] = []
        self._can_save = len(self._network.nodes) >= MIN_SAVED_SLICES
        self._workload = Workload(self._ledger, self._network, self._client, driver.imported_block_count)
        self._injector = FaultInjector(
            self._network, self._client, self._block_interval_s, concurrent_fault_count, driver.profile.is_isolated
        )
        command_steps = self._workload.get_command_steps() if driver.profile.is_isolated else []
        self._client_steps = [*self._workload.get_steps(), *command_steps]

    def run_phases(self) -> None:
        self._import_history()
        self._network.start_nodes(self._network.nodes, self._generator)
        self._workload.max_height = self._ledger.epoch_last_heights[-1] - 1
        with repeat_steps(self._client_steps, REQUEST_DELAY_S, self._generator):
            self._seal_last_epoch()
            self._interrupt_feed()
            self._network.kill_nodes()
        self._read_acknowledged_blocks()
        self._network.start_nodes(self._network.nodes, self._generator)
        steps = [*self._client_steps, self._sample_pruned_node]
        with repeat_steps(steps, REQUEST_DELAY_S, self._generator):
            delivered_height = self._recover_network()
            self._rebuild_after_loss()
        if self._can_save:
            report_phase("posting an epoch that was saved and is now lost")
            restore_blocks(self._driver, self._network.nodes[0], [range(self._ledger.epoch_last_heights[0] + 1)])
        terminate_nodes(self._network.nodes)
        self._inspect_stopped_nodes(delivered_height)

    def _import_history(self) -> None:
        if not self._driver.imported_block_count:
            return
        report_phase("importing history")
        archive = self._driver.write_archive(self._driver.imported_block_count - 1)
        stream = archive.read_bytes()
        self._imported_certificate_heights = self._driver.environment.parser.list_certified_heights(stream)

        def import_history(node: Node, seed: float) -> None:
            if node.index % PIPE_IMPORT_STRIDE:
                node.import_archive(archive)
                return
            generator = random.Random(seed)
            # An import may skip what it has already stored, so the corrupt byte is in the epoch that it cannot have.
            corrupt_stream = stream[:-1] + bytes([stream[-1] ^ 1])
            node.import_pipe(stream, corrupt_stream, generator.randrange(len(stream)))

        nodes = self._network.nodes
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(import_history, nodes, [self._generator.random() for _ in nodes]))
        self._driver.environment.log.write_event(Import(self._imported_certificate_heights))

    def _seal_last_epoch(self) -> None:
        report_phase("feeding the last epoch under faults")
        sealing_height = self._ledger.epoch_last_heights[-1]
        with self._injector.inject_faults(self._generator):
            self._wait_for_feed(sealing_height - 1)
        report_phase("sealing it while too few nodes run to save it")
        absent_nodes = self._network.nodes[MIN_SAVED_SLICES - 10 :]
        for node in absent_nodes:
            node.stop_process()
        self._workload.max_height = None
        with self._injector.inject_faults(self._generator):
            self._wait_for_feed(max(sealing_height, self._ledger.get_tip_height()) + 15)
        self._network.start_nodes(absent_nodes, self._generator)

    def _interrupt_feed(self) -> None:
        report_phase("faults on all nodes, and an outage of the feed")
        with self._injector.inject_faults(self._generator):
            self._wait_for_feed(self._ledger.get_tip_height() + LONG_OUTAGE_BLOCKS + 6)
            self._workload.max_height = self._workload.next_height
            time.sleep(LONG_OUTAGE_BLOCKS * self._block_interval_s)
        # The caller kills every node right after the last acknowledgment, while the feed is catching up.
        self._workload.max_height = None
        self._wait_for_feed(self._workload.next_height + 10)

    def _read_acknowledged_blocks(self) -> None:
        report_phase("reading acknowledged blocks from each node alone")
        client = self._driver.create_client("acknowledged")
        last_batches = {node: batches[-3:] for node, batches in self._workload.acknowledged_heights.items()}
        for node in sorted(last_batches, key=lambda node: -last_batches[node][-1].stop)[:SAMPLED_NODE_COUNT]:
            self._driver.start_node(node, [])
            for heights in last_batches[node]:
                client.read_stream(node, heights[0], heights[-1])
            node.stop_process()

    def _recover_network(self) -> int:
        """Returns a height that every node has delivered."""
        report_phase("waiting for recovery")
        tip_height = self._ledger.get_tip_height()
        self._driver.wait_for_delivery(self._network.nodes, tip_height)
        if self._can_save:
            self._wait_for_pruning()
            self._wait_for_saved_heights()
            archive = self._driver.write_archive(self._driver.imported_block_count - 1)
            self._network.nodes[0].verify_archive(
                archive, self._network.draw_seed_peers(self._generator), is_saved=True
            )
        client = self._driver.create_client("recovered")
        for node in self._network.nodes[:SAMPLED_NODE_COUNT]:
            if node.is_damaged:
                self._driver.wait_for_chain(node, tip_height)
                continue
            client.read_block(node, self._generator.randint(0, tip_height))
            client.read_stream(node, 0, tip_height)
        for _ in range(DIRECTORY_SAMPLE_COUNT):
            time.sleep(self._block_interval_s)
            for node in self._network.nodes:
                self._log_directory_size(node)
        return tip_height

    def _sample_pruned_node(self, generator: random.Random) -> None:
        """A node that has pruned and calls every epoch saved must stay within the bound, whatever clients read."""
        if nodes := self._pruned_nodes:
            node = generator.choice(nodes[:FOCUS_NODE_COUNT] if generator.random() < 0.7 else nodes)
            if self._is_history_saved(self._client.probe_status(node)):
                self._log_directory_size(node)

    def _log_directory_size(self, node: Node) -> None:
        self._driver.environment.log.write_event(DirectorySize(node.name, sum(node.list_files().values())))

    def _is_history_saved(self, status: Status | None) -> bool:
        return status is not None and (status.saved_height or 0) >= self._ledger.epoch_last_heights[-1]

    def _rebuild_after_loss(self) -> None:
        report_phase("rebuilding after the loss of 40% of the nodes")
        node_count = len(self._network.nodes)
        # Node 0 has never lost its disk, so a small network keeps a raw copy.
        lost_nodes = self._generator.sample(self._network.nodes[1:], node_count - 1)
        terminate_nodes(lost_nodes[: node_count * 2 // 5])
        archive = self._driver.write_archive(self._ledger.epoch_last_heights[-1])
        # Concurrent newcomers also serve symbols to each other.
        *file_newcomers, pipe_newcomer = [
            self._create_newcomer(node_count + 1 + offset, RECOVERY_TIMEOUT_S)
            for offset in range(FILE_NEWCOMER_COUNT + 1)
        ]
        with ThreadPoolExecutor(FILE_NEWCOMER_COUNT + 1) as executor:
            futures = [executor.submit(newcomer.rebuild_to_file, is_rebuildable=True) for newcomer in file_newcomers]
            futures.append(executor.submit(pipe_newcomer.rebuild_to_pipe, random.Random(self._generator.random())))
            lost_nodes[0].verify_archive(archive, self._network.draw_seed_peers(self._generator), is_saved=False)
            for future in futures:
                future.result()
        if self._can_save:
            intact_nodes = [node for node in self._network.get_running_nodes() if not node.is_damaged]
            read_certificates(self._driver, intact_nodes, self._imported_certificate_heights)
            verify_proofs(self._driver, intact_nodes, self._ledger.epoch_last_heights[-1])
            report_phase("rebuilding from too few nodes")
            terminate_nodes(lost_nodes[: node_count - INSUFFICIENT_NODE_COUNT])
            self._create_newcomer(node_count, INSUFFICIENT_REBUILD_TIMEOUT_S).rebuild_to_file(is_rebuildable=False)

    def _inspect_stopped_nodes(self, delivered_height: int) -> None:
        report_phase("inspecting stopped nodes")
        client = self._driver.create_client("unpruned")
        for node in self._network.nodes:
            if node.is_damaged:
                continue
            node.verify_directory()
            if not self._can_save:
                self._driver.start_node(node, [])
                client.read_stream(node, 0, delivered_height)
                node.stop_process()

    def _create_newcomer(self, index: int, timeout_s: int) -> Newcomer:
        seed_peers = self._network.draw_seed_peers(self._generator)
        return Newcomer(self._network.environment, index, seed_peers, timeout_s, self._newcomer_memory_limit_bytes)

    def _wait_for_feed(self, height: int) -> None:
        self._driver.wait_until(
            f"height {height} is acknowledged", lambda: ["feed"] if self._workload.next_height <= height else []
        )

    def _wait_for_pruning(self) -> None:
        """Each node must be seen without sealed raw blocks once. `_sample_pruned_node` finds any that return."""
        nodes = self._network.nodes
        epoch_count = len(self._ledger.epoch_last_heights)

        def get_pending() -> list[str]:
            nonlocal nodes
            nodes = [n for n in nodes if any(int(p.stem) < epoch_count for p in n.data_directory.glob("raw/*.log"))]
            self._pruned_nodes = [node for node in self._network.nodes if node not in nodes]
            return [node.name for node in nodes]

        self._driver.wait_until("sealed epochs are pruned", get_pending)

    def _wait_for_saved_heights(self) -> None:
        """Imported epochs need an early audit. An overloaded auditor undercounts and backs off, so some may be late."""
        nodes = self._network.nodes

        def get_pending() -> list[str]:
            nonlocal nodes
            nodes = [node for node in nodes if not self._is_history_saved(self._client.probe_status(node))]
            return [node.name for node in nodes] if 2 * len(nodes) >= len(self._network.nodes) else []

        self._driver.wait_until("most nodes report every sealed epoch as saved", get_pending)
