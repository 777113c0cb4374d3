"""Checks that idle holders behind routers find a joiner behind another.

Ordinary requests give the joiner at most four peers from each public node, which is fewer than the holders.
"""

import argparse
import re
import time
from pathlib import Path

from routers.homes import Launcher, attach_namespace, create_home, read_status, wait_until
from uplink.link import create_namespace

PUBLIC_NODE_COUNT = 4
HOLDER_COUNT = 28
BLOCK_COUNT = 700
# Four epochs of raw history.
SIZE_ARGUMENTS = ["--block-count", str(BLOCK_COUNT), "--max-block-bytes", "100000", "--epoch-bytes", str(8 << 20)]
CHAIN_ARGUMENTS = ["--ledger", "reference", "--certify-all", *SIZE_ARGUMENTS]
UPLOAD_OPTIONS = ("--upload-limit", "600kbit/s")
MIN_FOUND_SHARE = 0.9


def check_join(arguments: argparse.Namespace, directory: Path) -> bool:
    launcher, backbone = Launcher(arguments.target_directory, directory, CHAIN_ARGUMENTS), create_namespace()
    binaries = [launcher.binary, arguments.released_binary or launcher.binary]
    hosts = [attach_namespace(backbone, f"10.1.{index}") for index in range(PUBLIC_NODE_COUNT)]
    holders = [create_home(backbone, index)[1] for index in range(HOLDER_COUNT)]
    for index, host in enumerate(hosts + holders):
        launcher.start_node(host, binaries[index % 2], *UPLOAD_OPTIONS)
        read_status(host)
        launcher.post_chain(host)
    wait_until("the holders are undialable", lambda: all(read_status(host)["is_dialable"] is False for host in holders))

    _, joiner = create_home(backbone, HOLDER_COUNT)
    launcher.start_node(joiner, launcher.binary)
    start_time, found_indices = time.monotonic(), set[int]()

    def has_all_blocks() -> bool:
        sockets = joiner.run_commands("ss --no-header --tcp --numeric state established dst 10.2.0.0/16")
        found_indices.update(map(int, re.findall(r"10\.2\.(\d+)\.2", sockets)))
        return bool(read_status(joiner)["held_height"] == BLOCK_COUNT - 1)

    wait_until("the joiner has all blocks", has_all_blocks)
    expected_indices = {index for index in range(HOLDER_COUNT) if binaries[index % 2] == launcher.binary}
    found_count = len(found_indices & expected_indices)
    has_passed = found_count >= MIN_FOUND_SHARE * len(expected_indices)
    print(
        f"{'PASS' if has_passed else 'FAIL'} in {time.monotonic() - start_time:.1f} s, the joiner reached "
        f"{found_count} of {len(expected_indices)} holders of this build, and {len(found_indices)} in all"
    )
    return has_passed
