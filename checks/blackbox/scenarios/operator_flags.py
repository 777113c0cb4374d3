"""Nodes with each role and limit join a network that has saved and pruned its history."""

import contextlib
import json
import os
import random
import time
from collections.abc import Callable
from pathlib import Path

from ..commands import fetch_json, format_api_arguments, format_network_arguments, run_command
from ..driver import Driver, report_phase
from ..faults import flip_bit
from ..network import API_PORT, Node
from ..workers import repeat_steps

MAX_CONNECTIONS = 64
CACHE_LIMIT_BYTES = 1_000_000
VERIFY_HISTORY_RATE = "1MB/s"
RESTART_COUNT = 3
CACHED_READ_COUNT = 60
SAMPLED_NODE_COUNT = 5
LISTEN_STATE = "0A"


def count_peer_sockets(process_id: int) -> int:
    """Counts the TCP sockets that the process has open both before and after its table is read."""

    def list_inodes() -> set[str]:
        inodes = set()
        for path in Path(f"/proc/{process_id}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                inodes.add(os.readlink(path).removeprefix("socket:[").removesuffix("]"))
        return inodes

    inodes = list_inodes()
    rows = [line.split() for line in Path(f"/proc/{process_id}/net/tcp").read_text().splitlines()[1:]]
    inodes &= list_inodes()
    return len({row[9] for row in rows if row[3] != LISTEN_STATE and int(row[1][-4:], 16) != API_PORT} & inodes)


class OperatorFlags:
    def __init__(self, driver: Driver, volunteers: list[Node]) -> None:
        self._driver = driver
        self._generator = driver.generator
        self._volunteers = volunteers
        self._archived_height = driver.imported_block_count - 1

    def run_phases(self, seal_last_epoch: Callable[[list[Node]], None]) -> None:
        self._compare_inventories()
        self._plan_join()
        storage = self._start_joiner("--role", "storage")
        reader = self._start_joiner("--role", "reader", "--cache-limit", str(CACHE_LIMIT_BYTES))
        limited = self._start_joiner("--max-connections", str(MAX_CONNECTIONS), "--join", "rebuild")

        def sample_sockets(_: random.Random) -> None:
            if process_id := limited.get_process_id():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    count = count_peer_sockets(process_id)
                    self._driver.log_measurement("--max-connections", limited, count, MAX_CONNECTIONS)

        with repeat_steps([sample_sockets], 1, self._generator):
            seal_last_epoch([storage, reader, limited])
            self._driver.wait_for_chain(limited, self._archived_height)
        self._verify_copied_history()
        self._inspect_roles(storage, reader)
        self._fill_cache(reader)

    def _start_joiner(self, *arguments: str) -> Node:
        """It takes the slice id of a volunteer. The fault injector and the workload also use it."""
        nodes = self._driver.network.nodes
        node = Node(self._driver.environment, len(nodes), has_output=False)
        node.slice_id = None if "reader" in arguments else self._generator.choice(self._volunteers).slice_id
        node.extra_arguments = list(arguments)
        self._restart_node(node)
        nodes.append(node)
        return node

    def _restart_node(self, node: Node) -> None:
        node.stop_process()
        self._driver.start_node(node, self._generator.sample(self._volunteers, 4))

    def _wait_for_field(self, node: Node, field: str, expected: object) -> None:
        def get_pending() -> list[str]:
            actual = fetch_json(node, "/v1/status").get(field)
            return [] if actual == expected else [f"{node.name}: {actual}"]

        self._driver.wait_until(f"{field} is {expected}", get_pending)

    def _compare_inventories(self) -> None:
        report_phase("census and peers")
        driver, environment = self._driver, self._driver.environment
        nodes = {fetch_json(node, "/v1/status").get("node_key"): node for node in driver.network.nodes}
        arguments = format_network_arguments(environment, self._volunteers[:2])
        result = run_command(environment, "census", "--json", *arguments)
        driver.log_answer("census ends", result.returncode, 0)
        found = {row["key"]: row["slice_id"] for row in json.loads(result.stdout)["nodes"]}
        true_ids = {key: node.slice_id for key, node in nodes.items() if node in self._volunteers}
        driver.log_answer("census finds each volunteer's slice id", {key: found.get(key) for key in true_ids}, true_ids)
        for node in self._generator.sample(self._volunteers, SAMPLED_NODE_COUNT):
            response = json.loads(run_command(environment, "peers", "--json", *format_api_arguments(node)).stdout)
            # A peer that has just connected has announced no slice yet.
            peers = [peer for peer in response["peers"] if peer["key"] in true_ids and peer["slice_id"] is not None]
            listed = [[peer["address"].split(":")[0], peer["slice_id"]] for peer in peers]
            true_rows = [[nodes[peer["key"]].address, true_ids[peer["key"]]] for peer in peers]
            driver.log_answer("peers lists true addresses and slice ids", [bool(peers), listed], [True, true_rows])

    def _plan_join(self) -> None:
        report_phase("--dry-run, and --join slice of an id that nobody holds")
        driver, seeds = self._driver, self._volunteers[:4]
        node = Node(driver.environment, len(driver.network.nodes) + 50, has_output=False)
        node.slice_id = self._volunteers[5].slice_id
        arguments = ["--genesis", node.genesis_path, "--data-dir", node.data_directory, *node.get_node_arguments(seeds)]
        result = run_command(driver.environment, "node", "--dry-run", *arguments)
        bulk_names = [path.name for path in node.list_files() if path.suffix in (".log", ".slice")]
        answer = [result.returncode, b"copy one slice" in result.stdout, bulk_names]
        driver.log_answer("--dry-run prints the plan, and stores no block or slice", answer, [0, True, []])
        node = Node(driver.environment, node.index + 1, has_output=False)
        node.extra_arguments = ["--join", "slice"]
        self._restart_node(node)
        time.sleep(15)
        status = fetch_json(node, "/v1/status")
        answer = [status["ready"], status["slice_epoch_count"], (status["join_plan"] or {}).get("method")]
        driver.log_answer("--join slice waits for an id that nobody holds", answer, [False, 0, "wait"])
        node.extra_arguments = ["--join", "auto"]
        self._restart_node(node)
        self._wait_for_field(node, "slice_epoch_count", driver.profile.imported_epoch_count)
        node.stop_process()

    def _verify_copied_history(self) -> None:
        report_phase("--verify-history across kills")
        driver = self._driver
        node = self._start_joiner("--join", "slice")
        self._wait_for_field(node, "history_verification", "manifests")
        node.extra_arguments += ["--verify-history", VERIFY_HISTORY_RATE]
        downloaded_bytes = 0
        for _ in range(RESTART_COUNT):
            self._restart_node(node)
            time.sleep(self._generator.uniform(3, 12))
            node.set_paused(True)
            time.sleep(1)
            node.set_paused(False)
            downloaded_bytes += fetch_json(node, "/v1/status")["downloaded_bytes"]
        self._wait_for_field(node, "history_verification", "bodies")
        downloaded_bytes += fetch_json(node, "/v1/status")["downloaded_bytes"]
        body_bytes = sum(len(driver.ledger.get_block(height).body) for height in range(self._archived_height + 1))
        driver.log_answer("history is verified only once it was downloaded", downloaded_bytes >= body_bytes, True)

    def _inspect_roles(self, storage: Node, reader: Node) -> None:
        driver = self._driver
        self._wait_for_field(storage, "slice_epoch_count", len(driver.ledger.epoch_last_heights))
        slice_names = [path.name for path in reader.list_files() if path.suffix == ".slice"]
        driver.log_answer("a reader keeps no slice", slice_names, [])
        for node in (storage, reader):
            driver.wait_for_chain(node, driver.ledger.get_tip_height() - 10)

    def _fill_cache(self, reader: Node) -> None:
        report_phase("--cache-limit across kills and damage")
        driver, client = self._driver, self._driver.create_client("recovered")
        heights = self._generator.sample(range(self._archived_height), CACHED_READ_COUNT // 2)
        for count in range(CACHED_READ_COUNT):
            client.read_block(reader, self._generator.choice(heights))
            files = {path: size for path, size in reader.list_files().items() if path.parent.name == "read-cache"}
            # The listing is not atomic, so a file that was evicted meanwhile does not count.
            cached_bytes = sum(size for path, size in files.items() if path.exists())
            driver.log_measurement("--cache-limit", reader, cached_bytes, CACHE_LIMIT_BYTES)
            if count % (CACHED_READ_COUNT // RESTART_COUNT) == 10:
                reader.stop_process()
                reader.log_fault("damage", "flip a bit of each cached record")
                for path in reader.data_directory.glob("read-cache/*.record"):
                    path.write_bytes(flip_bit(path.read_bytes(), self._generator.randrange(path.stat().st_size)))
                self._restart_node(reader)
                driver.wait_for_delivery([reader], 0)
