"""A mock CometBFT chain is exported, fed live and read through the RPC, while nodes, feeds and the source fail."""

import functools
import json
import random
import re
import subprocess
import time

from blake3 import blake3

from ..client import send_request
from ..cometbft.chain import INITIAL_HEIGHT, CometChain
from ..cometbft.encoding import Json, split_bodies
from ..cometbft.source import MockSource, format_result
from ..commands import format_api_arguments, format_network_arguments, run_command
from ..driver import RECOVERY_TIMEOUT_S, REQUEST_TIMEOUT_S, REQUIRED_REQUEST_TIMEOUT_S, Driver, report_phase
from ..faults import FaultInjector
from ..network import RPC_PORT, Node
from ..promises import MAX_READY_LAG_BLOCKS
from ..workers import repeat_steps

METHODS = ["block", "header", "commit", "validators"]
# Near the least that 64 KiB parts allow. The chain reaches it at about the start of the faults.
EPOCH_BYTES = 141_000_000
FAULT_DURATION_S = 75
FED_NODE_COUNT = 2
FINAL_CALL_COUNT = 100


def digest_json(value: object) -> str:
    return blake3(json.dumps(value, sort_keys=True).encode()).hexdigest(12)


class CometFeed:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._environment = driver.environment
        self._nodes = driver.network.nodes
        ledger = driver.ledger
        self._chain = CometChain(driver.generator.random(), ledger.origin_ms, ledger.genesis.block_interval_ms)
        self._source = MockSource(self._chain, ledger.get_tip_height, driver.environment.log)
        self._url = ""

    def run_phases(self) -> None:
        driver = self._driver
        with self._source.serve_rpc() as self._url:
            self._start_network()
            report_phase("feeding and reading under faults")
            feeds = [functools.partial(self._run_feed, node) for node in self._nodes[:FED_NODE_COUNT]]
            readers = [self._call_rpc] * 3 + [self._read_stream, self._call_status]
            injector = FaultInjector(driver.network, driver.client, 0.5, 3, is_isolated=True)
            with repeat_steps([*feeds, *readers], 0.03, driver.generator):
                with (
                    repeat_steps([self._interrupt_source], 10, driver.generator),
                    injector.inject_faults(driver.generator),
                ):
                    time.sleep(FAULT_DURATION_S)
                driver.wait_for_delivery(self._nodes, driver.ledger.get_tip_height())
                self._read_after_recovery()
            self._feed_corrupt_block()

    def _log_bodies(self, subject: str, stream: bytes, heights: range) -> None:
        actual = [blake3(body).hexdigest(8) for body in split_bodies(stream)]
        self._driver.log_answer(subject, actual, [blake3(self._chain.get_block(h).body).hexdigest(8) for h in heights])

    def _start_network(self) -> None:
        report_phase("genesis and export")
        driver, until_height = self._driver, self._driver.ledger.get_tip_height() // 2
        arguments: list[object] = ["--rpc", self._url, "--max-block-bytes", "1MB", "--mean-block-bytes", "50KB"]
        genesis = run_command(self._environment, "cometbft", "genesis", *arguments).stdout.decode()
        genesis = re.sub(r"epoch_bytes = \d+", f"epoch_bytes = {EPOCH_BYTES}", genesis)
        self._environment.get_genesis_path().write_text(genesis)
        arguments = ["--rpc", self._url, "--until-height", until_height]
        stream = run_command(self._environment, "cometbft", "export", *arguments).stdout
        self._log_bodies("export writes the protobuf blocks", stream, range(INITIAL_HEIGHT, until_height + 1))
        archive = self._environment.directory / "data" / "export.blocks"
        archive.write_bytes(stream)
        for node in self._nodes:
            node.extra_arguments = ["--cometbft-rpc", f"{node.address}:{RPC_PORT}"]
        self._nodes[FED_NODE_COUNT].extra_arguments += ["--archive", str(archive)]
        for node in self._nodes:
            driver.start_node(node, driver.network.get_running_nodes())

    def _run_feed(self, node: Node, generator: random.Random) -> None:
        command = [str(self._environment.binary), "cometbft", "feed", "--rpc", self._url, *format_api_arguments(node)]
        with (
            node.log_path.with_suffix(".feed").open("ab") as log_file,
            subprocess.Popen(command, stdout=log_file, stderr=log_file) as process,
        ):
            time.sleep(generator.uniform(0.2, 15))
            self._driver.log_answer("feed outlasts outages of both sides", process.poll(), None, node.name)
            process.kill()

    def _interrupt_source(self, generator: random.Random) -> None:
        self._source.is_down = True
        time.sleep(generator.choice([1, 3, 14]))
        self._source.is_down = False

    def _draw_height(self, generator: random.Random) -> int:
        tip_height = self._driver.ledger.get_tip_height()
        return generator.randint(generator.choice([INITIAL_HEIGHT, tip_height - 4]), tip_height + 1)

    def _send_call(self, node: Node, method: str, height: int, uses_post: bool, timeout_s: float) -> Json | None:
        """Logs a result beside the source's own, and returns it."""
        call = {"jsonrpc": "2.0", "id": 1, "method": method, "params": {"height": str(height)}}
        path, body = ("/", json.dumps(call).encode()) if uses_post else (f"/{method}?height={height}", None)
        response = send_request(node, path, timeout_s, body, RPC_PORT)
        result: Json | None = json.loads(response.body).get("result") if response.end == "clean" else None
        if result is not None:
            expected = format_result(self._chain, method, height)
            if result.get("canonical") is False and result["signed_header"] != expected["signed_header"]:
                expected = format_result(self._chain, method, height, is_canonical=False)
            elif result.get("canonical") is False:
                expected["canonical"] = False
            detail = f"{node.name} {height=}"
            self._driver.log_answer(f"RPC {method}", digest_json(result), digest_json(expected), detail)
        return result

    def _call_rpc(self, generator: random.Random) -> None:
        node, method = generator.choice(self._nodes), generator.choice(METHODS)
        self._send_call(node, method, self._draw_height(generator), generator.random() < 0.5, REQUEST_TIMEOUT_S)

    def _call_status(self, generator: random.Random) -> None:
        node, tip_height = generator.choice(self._nodes), self._driver.ledger.get_tip_height()
        response = send_request(node, "/status", REQUEST_TIMEOUT_S, port=RPC_PORT)
        result = json.loads(response.body).get("result") if response.end == "clean" else None
        if result and not result["sync_info"]["catching_up"]:
            height = int(result["sync_info"]["latest_block_height"])
            self._driver.log_measurement("lag with catching_up false", node, tip_height - height, MAX_READY_LAG_BLOCKS)
            block_hash = self._chain.get_block(height).block_id["hash"]
            self._driver.log_answer("RPC status", result["sync_info"]["latest_block_hash"], block_hash, node.name)

    def _read_stream(self, generator: random.Random) -> None:
        height = self._draw_height(generator)
        path = f"/v1/blocks?from={height}&until={height + 9}"
        response = send_request(generator.choice(self._nodes), path, REQUEST_TIMEOUT_S)
        if response.code == 200:
            heights = range(height, height + len(split_bodies(response.body)))
            self._log_bodies("a stream has the protobuf blocks in order", response.body, heights)

    def _read_after_recovery(self) -> None:
        report_phase("reading and rebuilding after the faults")
        driver, generator, tip_height = self._driver, self._driver.generator, self._driver.ledger.get_tip_height()
        driver.wait_for_delivery(self._nodes, tip_height)
        nodes = [node for node in self._nodes if not node.is_damaged]
        for count in range(FINAL_CALL_COUNT):
            node, height = generator.choice(nodes), generator.randint(INITIAL_HEIGHT, tip_height)
            result = self._send_call(node, METHODS[count % 4], height, count % 3 == 0, REQUIRED_REQUEST_TIMEOUT_S)
            driver.log_answer("the RPC answers after the faults", result is not None, True, f"{node.name} {height=}")
        arguments = format_network_arguments(self._environment, self._nodes[-2:])
        arguments += ["--data-dir", str(self._environment.directory / "data" / "newcomer"), "--output", "-"]
        stream = run_command(self._environment, "rebuild", *arguments, "--until-height", tip_height).stdout
        self._log_bodies("a newcomer rebuilds the protobuf blocks", stream, range(INITIAL_HEIGHT, tip_height + 1))

    def _feed_corrupt_block(self) -> None:
        report_phase("the source returns a block that its commit does not cover")
        node, height = self._nodes[0], self._driver.ledger.get_tip_height() + 2
        self._source.corrupt_height = height
        arguments = ["--rpc", self._url, *format_api_arguments(node), "--until-height", height + 2]
        exit_code = run_command(self._environment, "cometbft", "feed", *arguments).returncode
        result = self._send_call(node, "block", height, False, REQUEST_TIMEOUT_S)
        self._driver.log_answer("feed refuses a corrupt block", [exit_code, result is None], [1, True])
        self._source.corrupt_height = None
        exit_code = run_command(self._environment, "cometbft", "feed", *arguments).returncode
        node.stop_process()
        self._driver.start_node(node, [])
        result = self._send_call(node, "block", height + 2, False, RECOVERY_TIMEOUT_S)
        self._driver.log_answer("--until-height confirms the block", [exit_code, result is not None], [0, True])
