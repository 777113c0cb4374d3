"""The command line: runs and judges scenarios, or judges an existing event log."""

import argparse
import contextlib
import shutil
import signal
import socket
import sys
import tempfile
from pathlib import Path

from .driver import Driver, RecoveryTimeoutError
from .events import EventWriter, Setup
from .firewall import enter_namespaces
from .formats import StreamParser
from .ledger import Ledger
from .network import Environment, reserve_host_octet
from .report import judge_log
from .scenarios import SCENARIOS

EVENT_LOG_NAME = "events.jsonl"


def record_run(name: str, seed: int, epoch_bytes: int, binary: Path, directory: Path) -> None:
    profile, run_scenario = SCENARIOS[name]
    epoch_bytes = max(epoch_bytes, profile.min_epoch_mib << 20)
    (directory / "data").mkdir()
    (directory / "logs").mkdir()
    with (directory / EVENT_LOG_NAME).open("wb") as file, socket.socket() as reservation:
        log = EventWriter(file)
        ledger = Ledger(
            seed,
            profile.block_interval_ms,
            epoch_bytes,
            profile.epoch_count,
            profile.seal_delay_blocks,
            profile.has_handovers,
            log,
        )
        environment = Environment(binary, directory, log, StreamParser(ledger.genesis), reserve_host_octet(reservation))
        environment.get_genesis_path().write_text(ledger.genesis.format_toml())
        driver = Driver(profile, environment, ledger, seed)
        origin_s, interval_s = ledger.origin_ms / 1000, profile.block_interval_ms / 1000
        log.write_event(Setup(name, origin_s, interval_s, ledger.epoch_last_heights, driver.imported_block_count))
        try:
            with contextlib.suppress(RecoveryTimeoutError):
                run_scenario(driver)
        finally:
            driver.network.kill_nodes()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checks/run", description="Checks Cistern's promises under faults and load.")
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="run networks under faults, and judge their event logs")
    record.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    record.add_argument("--binary", type=Path, default=Path("target/release/cistern"), help="default: %(default)s")
    record.add_argument("--seeds", type=int, nargs="+", default=[1], help="one run of each scenario for each seed")
    record.add_argument("--epoch-mib", type=int, default=8, help="each node stores one epoch raw; default: 8")
    record.add_argument("--keep", action="store_true", help="keep the event log and node logs of a run that passes")
    commands.add_parser("judge", help="judge an event log again").add_argument("event_log", type=Path)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "judge":
        return 0 if judge_log(arguments.event_log) else 1
    if any(SCENARIOS[name][0].is_isolated for name in arguments.scenarios):
        enter_namespaces()
    # The default action of SIGTERM would skip the `finally` blocks that kill the nodes.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    binary = arguments.binary.resolve(strict=True)
    exit_code = 0
    for seed in arguments.seeds:
        for name in arguments.scenarios:
            directory = Path(tempfile.mkdtemp(prefix=f"cistern-check-{name}-{seed}-"))
            print(f"{name}, seed {seed}, in {directory}", flush=True)
            record_run(name, seed, arguments.epoch_mib << 20, binary, directory)
            if not judge_log(directory / EVENT_LOG_NAME):
                print(f"FAILED: the event log, node logs and data directories remain in {directory}")
                exit_code = 1
                continue
            shutil.rmtree(directory / "data" if arguments.keep else directory)
    return exit_code


sys.exit(main())
