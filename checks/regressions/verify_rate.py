"""`verify --network` and `verify --archive` each prove 30 epochs a second at a round trip of 100 ms, a third lying.

The default is 2,000 epochs of 10 MB on 24 nodes. With CISTERN_CONTROL=1 it is 200 epochs on 300 nodes, which has about
the default threshold of holders. The rates exclude the time of a check of one epoch, and include the sync of the
headers and the reads of the archive. The set-up takes 20 CPU minutes and 8 GB.
"""

import os
import subprocess
import threading
import time
from pathlib import Path

from durability_support import log_progress
from harness import Verdict, get_binary_path, run_long_check, use_tmpfs
from operator_support import IS_CONTROL, run_command, start_scenario

EPOCH_COUNT, HONEST_COUNT, SLICE_COUNT, EPOCH_MB = (200, 200, 300, 11) if IS_CONTROL else (2000, 16, 200, 10)
MIN_EPOCHS_PER_S = 30
SCENARIO = f"""
timeout_s = 1800
group = [
    {{ name = "honest", count = {HONEST_COUNT}, state = "stored", rtt_ms = 100, memory_limit = "256 MiB" }},
    {{ name = "poisoner", count = {HONEST_COUNT // 4}, state = "stored", behaviors = [{{ kind = "corrupt" }}] }},
    {{ name = "staller", count = {HONEST_COUNT // 4}, state = "stored", behaviors = [{{ kind = "stall" }}] }},
    # It only makes the runner write the archive.
    {{ name = "archive", count = 1, state = "archive", start_s = 10000 }},
]
[ledger]
history_bytes = "{EPOCH_COUNT * EPOCH_MB} MB"
block_bytes = "500 KB"
live_block_bytes = "1 KB"
payload = "zeros"
block_interval_ms = 5000
certificate_interval = 20
epoch_bytes = "{EPOCH_MB} MB"
slice_count = {SLICE_COUNT}
min_saved_slices = {min(HONEST_COUNT, 199)}
manifests = true
"""


def punch_holes(stop_event: threading.Event) -> None:
    """Keeps the archive, whose bodies are zeros, sparse while the runner writes it."""
    offset = 0
    while not stop_event.wait(0.2):
        for path in Path("testnet").glob("nodes/*/archive.blocks"):
            if (size := path.stat().st_size) > offset:
                subprocess.run(
                    ["fallocate", "--dig-holes", f"--offset={offset}", f"--length={size - offset}", path], check=True
                )
                offset = size


@use_tmpfs()
def check_verify_rate() -> Verdict:
    stop_event = threading.Event()
    threading.Thread(target=punch_holes, args=[stop_event], daemon=True).start()
    testnet = start_scenario(SCENARIO, 1200)
    stop_event.set()
    log_progress("the network is up")
    archive_path = next(Path("testnet").glob("nodes/*/archive.blocks"))
    command = [get_binary_path(), "verify", "--genesis", str(testnet.genesis_path), "--peer", testnet.seed_address]
    rates = {}
    for arguments in (["--network"], ["--archive", str(archive_path)]):
        times_s = []
        for epoch_count in (1, EPOCH_COUNT):
            start_time, start_cpu_s = time.monotonic(), sum(os.times()[2:4])
            result = run_command([*command, *arguments, f"--until-epoch={epoch_count - 1}"], 200)
            times_s.append(time.monotonic() - start_time)
            cpu_s = sum(os.times()[2:4]) - start_cpu_s
            log_progress(f"{arguments[0]} of {epoch_count} epochs: {times_s[-1]:.1f} s, {cpu_s:.1f} CPU s, {result}")
            if result.exit_code != 0:
                return Verdict(False, f"verify {arguments[0]}: {result}")
        rates[arguments[0]] = round((EPOCH_COUNT - 1) / max(times_s[1] - times_s[0], 0.1), 1)
    return Verdict(min(rates.values()) >= MIN_EPOCHS_PER_S, f"epochs a second: {rates}")


if __name__ == "__main__":
    run_long_check(check_verify_rate, 1800)
