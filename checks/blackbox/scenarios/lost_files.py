"""Files of a node that has acknowledged the chain are deleted, truncated or replaced by their older versions."""

import os
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from ..commands import run_command
from ..driver import Driver
from ..faults import get_snapshot_path, take_snapshot
from ..network import Node
from ..promises import MAX_READY_LAG_BLOCKS

RANDOM_TRIAL_COUNT = 40
MAX_REPOST_COUNT = 200
REPOST_BLOCKS = 64
# The damage's kind, and the path within the data directory.
Loss = tuple[str, Path]


def draw_trials(paths: list[Path], generator: random.Random) -> list[list[Loss]]:
    kinds = ["delete", "truncate", "old_version"]
    trials = [[(kind, path)] for path in paths for kind in kinds]
    groups = [[path for path in paths if path.parts[0].startswith(name)] for name in ("raw", "headers", "superblock")]
    for kind in ("delete", "old_version"):
        for mask in range(1, 8):
            trials.append([(kind, path) for bit, group in enumerate(groups) if mask >> bit & 1 for path in group])
    for _ in range(RANDOM_TRIAL_COUNT):
        trials.append([(generator.choice(kinds), path) for path in generator.sample(paths, generator.randint(2, 6))])
    return trials


def apply_loss(node: Node, old_directory: Path, loss: Loss, generator: random.Random) -> None:
    kind, relative_path = loss
    path = node.data_directory / relative_path
    node.log_fault("damage", f"{kind} {relative_path}")
    if kind == "truncate":
        os.truncate(path, generator.randint(0, path.stat().st_size))
    elif kind == "old_version" and (old_directory / relative_path).exists():
        shutil.copy(old_directory / relative_path, path)
    else:
        path.unlink()


def run_trial(driver: Driver, source: Node, index: int, losses: list[Loss], seed: float) -> None:
    generator, tip_height = random.Random(seed), driver.ledger.get_tip_height()
    node = Node(driver.environment, index, has_output=False)
    node.slice_id = source.slice_id
    shutil.copytree(source.data_directory, node.data_directory)
    for loss in losses:
        apply_loss(node, get_snapshot_path(source), loss, generator)
    detail = f"{node.name}: {[f'{kind} {path}' for kind, path in losses]}"
    has_superblock = sum(path.name.startswith("superblock") for _, path in losses) < 3
    arguments = ["verify", "--genesis", node.genesis_path, "--data-dir", node.data_directory]
    verify_exit_code = run_command(driver.environment, *arguments).returncode
    try:
        driver.start_node(node, [])
        client = driver.create_client()
        # In the other trials, the node must find the loss with no read.
        if generator.random() < 0.5:
            driver.client.read_stream(node, 0, tip_height)
        if has_superblock:
            status = client.probe_status(node)
            is_reported = bool(status and (status.local_error or not status.ready))
            is_lost = bool(status and status.held_height != tip_height)
            driver.log_answer("a loss fails verify", not is_lost or verify_exit_code == 1, True, detail)
            driver.log_answer("the status reports a loss", not is_lost or is_reported, True, detail)
        height = tip_height if has_superblock else tip_height - MAX_READY_LAG_BLOCKS
        code = driver.client.read_block(node, height).code
        driver.log_answer("a lost block is not denied with 404", code == 404, False, detail)
        # With no current superblock, a lost epoch looks pruned, and the manual says to post from its first height.
        repost_blocks(driver, node, tip_height if has_superblock else 0)
        node.stop_process()
        driver.start_node(node, [])
        driver.create_client("below_next_height").read_stream(node, 0, tip_height)
    finally:
        node.stop_process()
    shutil.rmtree(node.data_directory)


def repost_blocks(driver: Driver, node: Node, first_height: int) -> None:
    """Posts one block, and then obeys `next_height`. A 409 that names the request's start asks for a longer request."""
    tip_height = driver.ledger.get_tip_height()
    client = replace(driver.create_client(), awaits_link=True)
    heights = range(first_height, first_height + 1)
    for _ in range(MAX_REPOST_COUNT):
        stream = driver.ledger.encode_stream(heights[0], heights[-1], driver.generator)
        next_height = client.submit_blocks(node, heights, stream).next_height
        if next_height is None or next_height > tip_height:
            return
        stop_height = heights.stop if next_height == heights.start else next_height
        heights = range(next_height, min(tip_height + 1, stop_height + REPOST_BLOCKS))


def run_lost_files(driver: Driver) -> None:
    (source,) = driver.network.nodes
    tip_height = driver.ledger.get_tip_height()
    old_height = driver.generator.randint(tip_height // 2, tip_height - 2 * MAX_READY_LAG_BLOCKS)
    driver.start_node(source, [])
    driver.submit_blocks(source, range(old_height + 1))
    source.stop_process()
    take_snapshot(source)
    driver.start_node(source, [])
    driver.submit_blocks(source, range(old_height + 1, tip_height + 1))
    source.stop_process(driver.generator.choice(["kill", "terminate"]))
    paths = [path.relative_to(source.data_directory) for path in source.list_files()]
    with ThreadPoolExecutor(6) as executor:
        trials = enumerate(draw_trials(paths, driver.generator), 1)
        futures = [executor.submit(run_trial, driver, source, *trial, driver.generator.random()) for trial in trials]
        for future in futures:
            future.result()
