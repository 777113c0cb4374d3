"""The phases of a run. They log what happens, and `promises` judges it afterwards."""

import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from .client import Client
from .events import DirectorySize, Recovery, Setup, Status
from .faults import LONG_OUTAGE_BLOCKS, FaultInjector
from .ledger import Ledger
from .network import Environment, Network, Node
from .newcomers import Newcomer
from .workers import repeat_steps
from .workload import FOCUS_NODE_COUNT, Workload

MIN_SAVED_SLICES = 200
OUTPUT_NODE_INDICES = {1, 4, 7}
REQUEST_DELAY_S = 0.05
REQUEST_TIMEOUT_S = 4
RECOVERY_TIMEOUT_S = 240
REQUIRED_READ_TIMEOUT_S = 120
SAMPLED_NODE_COUNT = 12
DIRECTORY_SAMPLE_COUNT = 10
# 40 slices have 480 droplets for 1,024 symbols.
INSUFFICIENT_NODE_COUNT = 40
INSUFFICIENT_REBUILD_TIMEOUT_S = 30
FILE_NEWCOMER_COUNT = 2
# One node in this many imports from a pipe.
PIPE_IMPORT_STRIDE = 5


@dataclass(frozen=True)
class Profile:
    node_count: int
    block_interval_ms: int
    epoch_count: int
    imported_epoch_count: int
    concurrent_fault_count: int
    newcomer_memory_limit_mib: int


PROFILES = {
    "small": Profile(
        10,
        block_interval_ms=500,
        epoch_count=3,
        imported_epoch_count=0,
        concurrent_fault_count=4,
        newcomer_memory_limit_mib=256,
    ),
    "large": Profile(
        230,
        block_interval_ms=1000,
        epoch_count=4,
        imported_epoch_count=3,
        concurrent_fault_count=12,
        newcomer_memory_limit_mib=64,
    ),
}


class Scenario:
    def __init__(self, profile: Profile, environment: Environment, ledger: Ledger, seed: int) -> None:
        self._ledger = ledger
        self._log = environment.log
        self._generator = random.Random(seed)
        self._block_interval_s = profile.block_interval_ms / 1000
        self._newcomer_memory_limit_bytes = profile.newcomer_memory_limit_mib << 20
        self._pruned_nodes: list[Node] = []
        self._can_save = profile.node_count >= MIN_SAVED_SLICES
        self._imported_block_count = [-1, *ledger.epoch_last_heights][profile.imported_epoch_count] + 1
        self._network = Network(environment, profile.node_count, OUTPUT_NODE_INDICES)
        self._client = Client(environment.log, environment.parser, REQUEST_TIMEOUT_S)
        self._workload = Workload(ledger, self._network, self._client, self._imported_block_count)
        self._injector = FaultInjector(
            self._network, self._client, self._block_interval_s, profile.concurrent_fault_count
        )
        self._log.write_event(
            Setup(
                ledger.origin_ms / 1000,
                self._block_interval_s,
                MIN_SAVED_SLICES,
                ledger.epoch_last_heights,
                self._imported_block_count,
            )
        )

    def run_phases(self) -> None:
        try:
            self._import_history()
            self._network.start_nodes(self._network.nodes, self._generator)
            self._workload.max_height = self._ledger.epoch_last_heights[-1] - 1
            with repeat_steps(self._workload.get_steps(), REQUEST_DELAY_S, self._generator):
                self._seal_last_epoch()
                self._interrupt_feed()
                self._network.kill_nodes()
            self._read_acknowledged_blocks()
            self._network.start_nodes(self._network.nodes, self._generator)
            steps = [*self._workload.get_steps(), self._sample_pruned_node]
            with repeat_steps(steps, REQUEST_DELAY_S, self._generator):
                delivered_height = self._recover_network()
                self._rebuild_after_loss()
            terminate_nodes(self._network.nodes)
            self._inspect_stopped_nodes(delivered_height)
            self._submit_fork(delivered_height)
        finally:
            self._network.kill_nodes()

    def _import_history(self) -> None:
        if not self._imported_block_count:
            return
        report_phase("importing history")
        archive = self._write_archive(self._imported_block_count - 1)
        stream = archive.read_bytes()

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

    def _write_archive(self, last_height: int) -> Path:
        archive = self._network.environment.directory / "data" / "archive.blocks"
        archive.write_bytes(self._ledger.encode_stream(0, last_height, self._generator))
        return archive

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
        client = replace(self._client, timeout_s=REQUIRED_READ_TIMEOUT_S, requirement="acknowledged")
        last_batches = {node: batches[-3:] for node, batches in self._workload.acknowledged_heights.items()}
        for node in sorted(last_batches, key=lambda node: -last_batches[node][-1].stop)[:SAMPLED_NODE_COUNT]:
            self._start_alone(node)
            for heights in last_batches[node]:
                client.read_stream(node, heights[0], heights[-1])
            node.stop_process()

    def _recover_network(self) -> int:
        """Returns a height that every node has delivered."""
        report_phase("waiting for recovery")
        tip_height = self._ledger.get_tip_height()
        self._wait_for_nodes(
            "ready at the tip",
            self._network.nodes,
            lambda status: status.ready and (status.delivered_height or 0) >= tip_height,
        )
        if self._can_save:
            self._wait_for_pruning()
            self._wait_for_saved_heights()
        client = replace(self._client, timeout_s=REQUIRED_READ_TIMEOUT_S, requirement="recovered")
        for node in self._network.nodes[:SAMPLED_NODE_COUNT]:
            if node.is_damaged:
                self._wait_for_repair(node, tip_height)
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
        self._log.write_event(DirectorySize(node.name, sum(node.list_files().values())))

    def _is_history_saved(self, status: Status | None) -> bool:
        return status is not None and (status.saved_height or 0) >= self._ledger.epoch_last_heights[-1]

    def _rebuild_after_loss(self) -> None:
        report_phase("rebuilding after the loss of 40% of the nodes")
        node_count = len(self._network.nodes)
        # Node 0 has never lost its disk, so a small network keeps a raw copy.
        lost_nodes = self._generator.sample(self._network.nodes[1:], node_count - 1)
        terminate_nodes(lost_nodes[: node_count * 2 // 5])
        archive = self._write_archive(self._ledger.epoch_last_heights[-1])
        # Concurrent newcomers also serve symbols to each other.
        *file_newcomers, pipe_newcomer = [
            self._create_newcomer(node_count + 1 + offset, RECOVERY_TIMEOUT_S)
            for offset in range(FILE_NEWCOMER_COUNT + 1)
        ]
        with ThreadPoolExecutor(FILE_NEWCOMER_COUNT + 1) as executor:
            futures = [executor.submit(newcomer.rebuild_to_file, is_rebuildable=True) for newcomer in file_newcomers]
            futures.append(executor.submit(pipe_newcomer.rebuild_to_pipe, random.Random(self._generator.random())))
            lost_nodes[0].verify_unsaved_archive(archive, self._network.draw_seed_peers(self._generator))
            for future in futures:
                future.result()
        if self._can_save:
            report_phase("rebuilding from too few nodes")
            terminate_nodes(lost_nodes[: node_count - INSUFFICIENT_NODE_COUNT])
            self._create_newcomer(node_count, INSUFFICIENT_REBUILD_TIMEOUT_S).rebuild_to_file(is_rebuildable=False)

    def _inspect_stopped_nodes(self, delivered_height: int) -> None:
        report_phase("inspecting stopped nodes")
        client = replace(self._client, timeout_s=REQUIRED_READ_TIMEOUT_S, requirement="unpruned")
        for node in self._network.nodes:
            if node.is_damaged:
                continue
            node.verify_directory()
            if not self._can_save:
                self._start_alone(node)
                client.read_stream(node, 0, delivered_height)
                node.stop_process()

    def _submit_fork(self, max_height: int) -> None:
        report_phase("submitting a certified fork to one node")
        node = self._network.nodes[0]
        self._start_alone(node)
        height = self._generator.randint(0, max_height)
        record = self._ledger.forge_record(height, "fork", self._generator)
        client = replace(self._client, timeout_s=REQUIRED_READ_TIMEOUT_S)
        client.submit_blocks(node, range(height, height + 1), record, "fork")
        node.wait_for_halt("a node that got a conflicting certified record")

    def _create_newcomer(self, index: int, timeout_s: int) -> Newcomer:
        seed_peers = self._network.draw_seed_peers(self._generator)
        return Newcomer(self._network.environment, index, seed_peers, timeout_s, self._newcomer_memory_limit_bytes)

    def _start_alone(self, node: Node) -> None:
        node.start_process([])
        self._wait_for_nodes("the API answers after a restart", [node], lambda _: True)

    def _wait_for_feed(self, height: int) -> None:
        self._wait_until(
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

        self._wait_until("sealed epochs are pruned", get_pending)

    def _wait_for_saved_heights(self) -> None:
        """Imported epochs need an early audit. An overloaded auditor undercounts and backs off, so some may be late."""
        nodes = self._network.nodes

        def get_pending() -> list[str]:
            nonlocal nodes
            nodes = [node for node in nodes if not self._is_history_saved(self._client.probe_status(node))]
            return [node.name for node in nodes] if 2 * len(nodes) >= len(self._network.nodes) else []

        self._wait_until("most nodes report every sealed epoch as saved", get_pending)

    def _wait_for_repair(self, node: Node, height: int) -> None:
        """The read that first finds damage may fail while the node fetches the data again."""
        client = replace(self._client, timeout_s=REQUIRED_READ_TIMEOUT_S)
        self._wait_until(
            "a damaged node returns the whole chain",
            lambda: [] if client.read_stream(node, 0, height).is_complete() else [node.name],
        )

    def _wait_for_nodes(self, condition: str, nodes: list[Node], is_met: Callable[[Status], bool]) -> None:
        def get_pending() -> list[str]:
            nonlocal nodes
            statuses = {node: self._client.probe_status(node) for node in nodes}
            nodes = [node for node, status in statuses.items() if status is None or not is_met(status)]
            return [f"{node.name}: {statuses[node]}" for node in nodes]

        self._wait_until(condition, get_pending)

    def _wait_until(self, condition: str, get_pending: Callable[[], list[str]]) -> None:
        deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
        while (pending := get_pending()) and time.monotonic() < deadline_s:
            time.sleep(0.1)
        self._log.write_event(Recovery(condition, pending))
        if pending:
            raise RecoveryTimeoutError


class RecoveryTimeoutError(Exception):
    """Ends a run early. The event log has the unmet condition."""


def terminate_nodes(nodes: list[Node]) -> None:
    """SIGKILL may lose the newest blocks that a node fetched from peers. SIGTERM must sync them."""
    for node in nodes:
        node.stop_process("terminate")


def report_phase(description: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {description}", file=sys.stderr)
