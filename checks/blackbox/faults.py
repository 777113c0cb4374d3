"""Applies random faults to the nodes of a network, and undoes each."""

import contextlib
import os
import random
import shutil
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from .client import Client
from .firewall import CUT_OFF_KINDS, cut_off_node, reconnect_node
from .network import Network, Node
from .workers import repeat_steps
from .workload import DURABLE_NODE_COUNT, FOCUS_NODE_COUNT

PROCESS_FAULTS = ["kill", "kill", "terminate", "pause", "pause", "truncate_output"]
DISK_FAULTS = ["wipe", "damage", "damage_running"]
# Added in private namespaces.
NETWORK_FAULTS = [*CUT_OFF_KINDS, "partition"]
OLD_DISK_FAULTS = ["old_disk"] * 4
# Longer than the 20 blocks within which a node may report ready.
LONG_OUTAGE_BLOCKS = 24
DAMAGED_FILE_COUNT = 3
STARTUP_PROBE_COUNT = 20


def flip_bit(content: bytes, offset: int) -> bytes:
    return content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]


def damage_files(node: Node, generator: random.Random) -> None:
    files = [(path, size_bytes) for path, size_bytes in node.list_files().items() if size_bytes]
    for path, size_bytes in generator.sample(files, min(DAMAGED_FILE_COUNT, len(files))):
        kind = generator.choice(["overwrite", "overwrite", "truncate", "delete"])
        offset = generator.randrange(size_bytes)
        node.is_damaged = True
        node.log_fault("damage", f"{kind} {path.relative_to(node.data_directory)} at {offset} of {size_bytes}")
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            if kind == "overwrite":
                os.pwrite(file.fileno(), generator.randbytes(min(8, size_bytes - offset)), offset)
            elif kind == "truncate":
                file.truncate(offset)
            else:
                path.unlink()


def flip_stored_bit(node: Node, generator: random.Random) -> None:
    """The largest file of a node that has not pruned holds raw blocks."""
    path, size_bytes = max(node.list_files().items(), key=lambda entry: entry[1])
    offset = generator.randrange(size_bytes)
    node.is_damaged = True
    node.log_fault("damage", f"flip a bit of {path.relative_to(node.data_directory)} at {offset} of {size_bytes}")
    path.write_bytes(flip_bit(path.read_bytes(), offset))


def truncate_output(node: Node, generator: random.Random) -> None:
    """Removes a suffix of the output file, as a power loss may."""
    if node.output_path and node.output_path.exists():
        size_bytes = max(0, node.output_path.stat().st_size - generator.randint(1, 2_000_000))
        node.log_fault("truncate_output", f"to {size_bytes} bytes")
        os.truncate(node.output_path, size_bytes)


def wipe_directory(node: Node) -> None:
    node.log_fault("wipe")
    if node.data_directory.exists():
        shutil.rmtree(node.data_directory)
    node.is_damaged = False


def get_snapshot_path(node: Node) -> Path:
    return node.data_directory.with_suffix(".snapshot")


def take_snapshot(node: Node) -> None:
    """Copies the directory of a stopped node that is not damaged."""
    node.log_fault("snapshot")
    shutil.rmtree(get_snapshot_path(node), ignore_errors=True)
    shutil.copytree(node.data_directory, get_snapshot_path(node))


def restore_snapshot(node: Node) -> None:
    node.log_fault("rollback")
    shutil.rmtree(node.data_directory, ignore_errors=True)
    shutil.copytree(get_snapshot_path(node), node.data_directory)
    node.is_damaged = False


class FaultInjector:
    def __init__(
        self, network: Network, client: Client, block_interval_s: float, concurrent_count: int, is_isolated: bool
    ) -> None:
        self._process_faults = PROCESS_FAULTS + (NETWORK_FAULTS if is_isolated else [])
        self._disk_faults = DISK_FAULTS + (OLD_DISK_FAULTS if is_isolated else [])
        self._is_isolated = is_isolated
        self._network = network
        self._client = client
        self._block_interval_s = block_interval_s
        self._concurrent_count = concurrent_count
        self._lock = threading.Lock()
        self._selected_nodes: set[Node] = set()
        self._undo_event = threading.Event()

    @contextlib.contextmanager
    def inject_faults(self, generator: random.Random) -> Iterator[None]:
        """Affects only running nodes, which all run again at the exit."""
        self._undo_event.clear()
        with repeat_steps([self._inject_fault] * self._concurrent_count, 0.1, generator) as stop_event:
            try:
                yield
            finally:
                stop_event.set()
                self._undo_event.set()

    def _inject_fault(self, generator: random.Random) -> None:
        with self._lock:
            nodes = [node for node in self._network.get_running_nodes() if node not in self._selected_nodes]
            node = generator.choice(nodes[:FOCUS_NODE_COUNT] if generator.random() < 0.5 else nodes)
            self._selected_nodes.add(node)
        fault = generator.choice(self._process_faults + (self._disk_faults if node.index >= DURABLE_NODE_COUNT else []))
        outage_blocks = LONG_OUTAGE_BLOCKS if generator.random() < 0.15 else generator.uniform(0, 3)
        self._apply_fault(node, fault, generator)
        self._undo_event.wait(outage_blocks * self._block_interval_s)
        if fault in NETWORK_FAULTS:
            reconnect_node(node, fault)
        elif node.state == "paused":
            node.set_paused(False)
        elif node.state == "stopped":
            self._network.start_nodes([node], generator)
        # A false `ready` is most likely in the first responses after an outage.
        for _ in range(STARTUP_PROBE_COUNT):
            self._client.probe_ready(node)
            self._client.probe_status(node)
            time.sleep(0.02)
        with self._lock:
            self._selected_nodes.remove(node)

    def _apply_fault(self, node: Node, fault: str, generator: random.Random) -> None:
        if fault in NETWORK_FAULTS:
            cut_off_node(node, fault)
        elif fault == "pause":
            node.set_paused(True)
        elif fault != "damage_running":
            node.stop_process("terminate" if fault == "terminate" else "kill")
        if fault in ("damage", "damage_running"):
            damage_files(node, generator)
        elif fault == "wipe":
            wipe_directory(node)
        elif fault == "truncate_output":
            truncate_output(node, generator)
        elif fault == "old_disk" and get_snapshot_path(node).exists():
            restore_snapshot(node)
        is_intact = node.state == "stopped" and not node.is_damaged and node.data_directory.exists()
        if self._is_isolated and is_intact and (not get_snapshot_path(node).exists() or generator.random() < 0.2):
            take_snapshot(node)
