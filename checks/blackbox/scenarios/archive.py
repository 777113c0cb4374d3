"""An archive with manifest keys starts a network under faults. It is removed, and 40% of the volunteers leave."""

import time
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3

from ..commands import fetch_json, format_network_arguments, read_with_command, run_command
from ..driver import RECOVERY_TIMEOUT_S, Driver, report_phase, terminate_nodes
from ..events import DirectorySize
from ..faults import FaultInjector
from ..formats import MIN_SAVED_SLICES, SCHEDULE_TABLE
from ..network import Node
from ..newcomers import Newcomer
from ..workers import repeat_steps
from ..workload import Workload
from .certificates import read_certificates, verify_proofs
from .operator_flags import OperatorFlags

CONCURRENT_FAULT_COUNT = 8
REQUEST_DELAY_S = 0.1
FAULT_DURATION_S = 30
ARCHIVE_RESTART_COUNT = 3
UNSAVED_TIMEOUT_S = 5
NEWCOMER_MEMORY_LIMIT_BYTES = 128 << 20
# An ed25519 secret key in PKCS #8 is this prefix and the key.
PKCS8_PREFIX = bytes.fromhex("302e020100300506032b657004220420")


class ArchiveStart:
    """Node 0 serves the archive, and is no storing node. The last epoch is sealed live."""

    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._generator = driver.generator
        self._environment = driver.environment
        self._server, *self._volunteers = driver.network.nodes
        self._archive = driver.write_archive(driver.imported_block_count - 1)
        self._workload = Workload(driver.ledger, driver.network, driver.client, driver.imported_block_count)
        interval_s = driver.ledger.genesis.block_interval_ms / 1000
        self._injector = FaultInjector(driver.network, driver.client, interval_s, CONCURRENT_FAULT_COUNT, True)

    def run_phases(self) -> None:
        driver = self._driver
        archive_digest = blake3(self._archive.read_bytes()).hexdigest()
        signer_arguments = self._create_manifest_keys()
        self._server.extra_arguments = [*signer_arguments, "--archive", str(self._archive)]
        driver.start_node(self._server, [])
        steps = [*self._workload.get_steps(), *self._workload.get_command_steps()]
        self._workload.max_height = driver.ledger.epoch_last_heights[-1] - 1
        with repeat_steps(steps, REQUEST_DELAY_S, self._generator):
            self._start_volunteers()
            driver.wait_for_nodes(
                "the archive node finds its epochs saved",
                [self._server],
                lambda status: (status.saved_height or 0) >= driver.imported_block_count - 1,
            )
            self._verify_history(is_saved=True)
            report_phase("the archive node restarts without its archive")
            # With `--join slice`, the only holder of an id would wait for good after the loss of its disk.
            for node in self._volunteers:
                node.extra_arguments = []
            self._server.stop_process()
            self._server.extra_arguments = signer_arguments
            driver.start_node(self._server, self._volunteers[:4])
            digest = blake3(self._archive.read_bytes()).hexdigest()
            driver.log_answer("--archive never changes its files", digest, archive_digest)
            OperatorFlags(driver, self._volunteers).run_phases(self._seal_last_epoch)
            self._rebuild_after_loss()

    def _create_manifest_keys(self) -> list[str]:
        """Two of three keys sign, one of them through `--signer-command`."""
        paths = [self._environment.directory / f"manifest-{index}.key" for index in range(3)]
        public_keys = [run_command(self._environment, "generate-key", path).stdout.decode().strip() for path in paths]
        secret = paths[0].read_text()
        answer = [run_command(self._environment, "generate-key", paths[0]).returncode, paths[0].read_text() == secret]
        self._driver.log_answer("generate-key overwrites no file", answer, [1, True])
        tables = f"{SCHEDULE_TABLE}[manifests]\nkeys = {public_keys}\nthreshold = 2\n"
        self._environment.get_genesis_path().write_text(self._driver.ledger.genesis.format_toml(tables=tables))
        der_path = paths[1].with_suffix(".der")
        der_path.write_bytes(PKCS8_PREFIX + bytes.fromhex(paths[1].read_text()))
        message_path = paths[1].with_suffix(".message")
        command = f"cat > {message_path}$$ && openssl pkeyutl -sign -rawin -keyform DER -inkey {der_path}"
        command += f" -in {message_path}$$ | od -An -v -tx1"
        return ["--manifest-key", str(paths[0]), "--signer-command", command]

    def _start_volunteers(self) -> None:
        report_phase("too few volunteers copy their slices under faults")
        driver, early_count = self._driver, MIN_SAVED_SLICES - 10
        for node in self._volunteers:
            node.extra_arguments = ["--join", "slice"] if node.index % 2 else []
        restart_indices = self._generator.sample(range(early_count), ARCHIVE_RESTART_COUNT)
        for index, node in enumerate(self._volunteers[:early_count]):
            node.start_process([self._server, *driver.network.draw_seed_peers(self._generator)[:2]])
            time.sleep(0.05)
            if index in restart_indices:
                self._server.stop_process()
                self._server.start_process([])
        with self._injector.inject_faults(self._generator):
            self._verify_history(is_saved=False)
        report_phase("the other volunteers join under faults")
        driver.network.start_nodes(self._volunteers[early_count:], self._generator)
        with self._injector.inject_faults(self._generator):
            time.sleep(FAULT_DURATION_S)
        driver.wait_for_nodes(
            "every volunteer holds the archived heights",
            self._volunteers,
            lambda status: (status.held_height or 0) >= driver.imported_block_count - 1,
        )

    def _verify_history(self, is_saved: bool) -> None:
        seeds = self._driver.network.draw_seed_peers(self._generator)
        arguments = format_network_arguments(self._environment, seeds)
        arguments += [] if is_saved else ["--timeout-s", str(UNSAVED_TIMEOUT_S)]
        # While the feed withholds the seal, the chain has halted, and `--network` needs a last epoch.
        last_epoch = self._driver.profile.imported_epoch_count - 1
        epochs = [] if self._workload.max_height is None else ["--until-epoch", str(last_epoch)]
        for mode in (["--network", *epochs], ["--archive", str(self._archive)]):
            exit_code = run_command(self._environment, "verify", *mode, *arguments).returncode
            self._driver.log_answer(f"verify {mode[0]} with {is_saved=}", exit_code, 0 if is_saved else 3)

    def _seal_last_epoch(self, joiners: list[Node]) -> None:
        report_phase("a live seal under faults")
        driver, ledger = self._driver, self._driver.ledger
        self._workload.max_height = None
        with self._injector.inject_faults(self._generator):
            time.sleep(FAULT_DURATION_S)
        driver.wait_for_delivery([*self._volunteers, *joiners], ledger.get_tip_height())
        epoch_count = len(ledger.epoch_last_heights)

        def list_unpruned() -> list[str]:
            statuses = {node.name: fetch_json(node, "/v1/status") for node in self._volunteers}
            counts = {name: [s.get("slice_epoch_count"), s.get("unsaved_epoch_count")] for name, s in statuses.items()}
            return [f"{name}: {count}" for name, count in counts.items() if count != [epoch_count, 0]]

        driver.wait_until("every volunteer has its slices, and has pruned", list_unpruned)
        for node in self._volunteers:
            self._environment.log.write_event(DirectorySize(node.name, sum(node.list_files().values())))

    def _rebuild_after_loss(self) -> None:
        report_phase("rebuilding after the loss of the archive node and 40% of the volunteers")
        driver, sealing_height = self._driver, self._driver.ledger.epoch_last_heights[-1]
        self._verify_history(is_saved=True)
        # The workload needs one of the first nodes.
        terminate_nodes([self._server, *self._generator.sample(self._volunteers[1:], len(self._volunteers) * 2 // 5)])
        survivors = [node for node in driver.network.get_running_nodes() if not node.is_damaged]
        seeds = self._generator.sample(survivors, 4)
        index = len(driver.network.nodes) + 100
        newcomer = Newcomer(self._environment, index, seeds, RECOVERY_TIMEOUT_S, NEWCOMER_MEMORY_LIMIT_BYTES)
        with ThreadPoolExecutor(1) as executor:
            rebuild = executor.submit(newcomer.rebuild_to_file, is_rebuildable=True)
            for count in range(8):
                height = self._generator.randint(0, sealing_height)
                read_with_command(self._environment, driver.ledger, seeds, height, count % 2 == 0, "recovered")
            rebuild.result()
        read_certificates(driver, survivors, list(range(0, sealing_height, 2)))
        verify_proofs(driver, survivors, sealing_height)
        self._verify_history(is_saved=False)
