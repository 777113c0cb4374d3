"""The state and the steps that all scenarios share. They log what happens, and `promises` judges it afterwards."""

import random
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from .client import Client
from .events import Answer, Measurement, Recovery, Requirement, Status, Submission
from .ledger import Ledger
from .network import Environment, Network, Node

REQUEST_TIMEOUT_S = 4
REQUIRED_REQUEST_TIMEOUT_S = 120
RECOVERY_TIMEOUT_S = 240


@dataclass(frozen=True)
class Profile:
    """With the default `block_interval_ms`, nodes stay ready without a feed."""

    node_count: int
    epoch_count: int
    imported_epoch_count: int = 0
    block_interval_ms: int = 600_000
    # The last epoch is sealed by the block that is produced this many intervals after the start.
    seal_delay_blocks: int = -10
    output_node_indices: frozenset[int] = frozenset()
    has_handovers: bool = False
    min_epoch_mib: int = 0
    # Whether the run needs private namespaces, in which it can cut nodes off.
    is_isolated: bool = False


class RecoveryTimeoutError(Exception):
    """Ends a run early. The event log has the unmet condition."""


class Driver:
    def __init__(self, profile: Profile, environment: Environment, ledger: Ledger, seed: int) -> None:
        self.profile = profile
        self.environment = environment
        self.ledger = ledger
        self.generator = random.Random(seed)
        self.network = Network(environment, profile.node_count, profile.output_node_indices)
        self.client = Client(environment.log, environment.parser, REQUEST_TIMEOUT_S)
        self.imported_block_count = [-1, *ledger.epoch_last_heights][profile.imported_epoch_count] + 1

    def create_client(self, requirement: Requirement | None = None) -> Client:
        """Returns a client for requests that no fault interrupts."""
        return replace(self.client, timeout_s=REQUIRED_REQUEST_TIMEOUT_S, requirement=requirement)

    def log_answer(self, subject: str, actual: object, expected: object, detail: str = "") -> None:
        self.environment.log.write_event(Answer(subject, detail, actual, expected))

    def log_measurement(self, subject: str, node: Node, value: int, limit: int) -> None:
        self.environment.log.write_event(Measurement(subject, node.name, value, limit))

    def submit_blocks(self, node: Node, heights: range) -> Submission:
        stream = self.ledger.encode_stream(heights[0], heights[-1], self.generator)
        return self.create_client().submit_blocks(node, heights, stream)

    def write_archive(self, last_height: int) -> Path:
        """Keeps an existing archive, since another encoding would omit other certificates."""
        archive = self.environment.directory / "data" / f"archive-{last_height}.blocks"
        if not archive.exists():
            archive.write_bytes(self.ledger.encode_stream(0, last_height, self.generator))
        return archive

    def start_node(self, node: Node, seed_peers: list[Node], *arguments: str) -> None:
        node.start_process(seed_peers, *arguments)
        self.wait_until(
            "the API answers after a start",
            lambda: [] if self.client.probe_status(node) or not node.is_alive() else [node.name],
        )
        if not node.is_alive():
            # `stop_process` logs the unexpected exit.
            node.stop_process()
            raise RecoveryTimeoutError

    def wait_for_delivery(self, nodes: list[Node], height: int) -> None:
        self.wait_for_nodes(
            f"ready at height {height}", nodes, lambda status: status.ready and (status.delivered_height or 0) >= height
        )

    def wait_for_chain(self, node: Node, height: int) -> None:
        """The read that first finds damage may fail while the node fetches the data again."""
        client = self.create_client()
        self.wait_until(
            "the node returns the whole chain",
            lambda: [] if client.read_stream(node, 0, height).is_complete() else [node.name],
        )

    def wait_for_nodes(self, condition: str, nodes: list[Node], is_met: Callable[[Status], bool]) -> None:
        def get_pending() -> list[str]:
            nonlocal nodes
            statuses = {node: self.client.probe_status(node) for node in nodes}
            nodes = [node for node, status in statuses.items() if status is None or not is_met(status)]
            return [f"{node.name}: {statuses[node]}" for node in nodes]

        self.wait_until(condition, get_pending)

    def wait_until(self, condition: str, get_pending: Callable[[], list[str]]) -> None:
        deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
        while (pending := get_pending()) and time.monotonic() < deadline_s:
            time.sleep(0.1)
        self.environment.log.write_event(Recovery(condition, pending))
        if pending:
            raise RecoveryTimeoutError


def terminate_nodes(nodes: list[Node]) -> None:
    """SIGKILL may lose the newest blocks that a node fetched from peers. SIGTERM must sync them."""
    for node in nodes:
        node.stop_process("terminate")


def report_phase(description: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {description}", file=sys.stderr)
