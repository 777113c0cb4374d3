"""280 pruned nodes go from 6f1e2f3 to this release a tenth at a time, under live blocks and reads, and no read fails.

Requires the binary directory of 6f1e2f3 in CISTERN_RELEASED_BINARIES, and about 16 cores. As behind a load balancer, a
node gets no new request once its upgrade is due, and gets requests again once it is ready.
"""

import json
import os
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path

from durability_support import (
    count_nodes,
    log_progress,
    map_parallel,
    require_nodes,
    start_nodes,
    summarize_statuses,
    wait_for_nodes,
)
from harness import (
    Chain,
    CustomCommandNode,
    Verdict,
    get_binary_path,
    get_unix_time_ms,
    import_distinct_slices,
    require_condition,
    run_long_check,
    use_tmpfs,
    wait_until,
    write_released_genesis,
)
from operator_support import run_command

NODE_COUNT = 280
BATCH_COUNT = 10
BLOCK_INTERVAL_MS = 1000
EPOCH_BLOCK_COUNT = 64
# Four imported epochs, and a fifth that the first live blocks seal.
HISTORY_BLOCK_COUNT = 5 * EPOCH_BLOCK_COUNT - 4
POSTED_NODE_COUNT = 3
READER_COUNT = 3
MIN_BATCH_TIME_S = 12


class Workload:
    """Posts each new block to three nodes, and reads random blocks and ranges from random nodes."""

    def __init__(self, chain: Chain, nodes: list[CustomCommandNode]) -> None:
        self.chain = chain
        self.serving_nodes = list(nodes)
        self.busy_nodes: list[CustomCommandNode] = []
        self.lock = threading.Lock()
        self.stop_event = threading.Event()
        self.posted_count = len(chain.blocks)
        self.read_times_s: list[float] = []
        self.errors: list[str] = []
        self.threads: list[threading.Thread] = []

    def start_thread(self, run_step: Callable[[], None]) -> None:
        def repeat_step() -> None:
            try:
                while not self.stop_event.is_set():
                    run_step()
            except Exception as error:
                self.errors.append(repr(error))

        self.threads.append(threading.Thread(target=repeat_step, daemon=True))
        self.threads[-1].start()

    def use_random_node(self, send_request: Callable[[CustomCommandNode], str | None]) -> None:
        with self.lock:
            node = random.choice(self.serving_nodes)
            self.busy_nodes.append(node)
        if error := send_request(node):
            self.errors.append(f"{node.data_directory}, is_upgraded={not node.base_command}: {error}")
            log_progress(self.errors[-1])
        self.busy_nodes.remove(node)

    def withdraw_nodes(self, nodes: list[CustomCommandNode]) -> None:
        with self.lock:
            self.serving_nodes = [node for node in self.serving_nodes if node not in nodes]
        wait_until(lambda: not set(nodes) & set(self.busy_nodes), 90)

    def post_next_block(self) -> None:
        time.sleep(max(0, self.chain.blocks[-1].timestamp_ms + BLOCK_INTERVAL_MS - get_unix_time_ms()) / 1000)
        self.chain.append_block()

        def post_blocks(node: CustomCommandNode) -> str | None:
            response = node.post_blocks(self.chain, self.chain.heights[-1:])
            if response.status_code == 409:
                response = node.post_blocks(self.chain, self.chain.heights[json.loads(response.body)["next_height"] :])
            return None if response.status_code == 200 else f"POST: {response}"

        map_parallel(lambda _: self.use_random_node(post_blocks), range(POSTED_NODE_COUNT))
        self.posted_count = len(self.chain.blocks)

    def read_random_blocks(self) -> None:
        # A ready node may be 20 blocks behind.
        start = random.randrange(self.posted_count - 25)
        heights = range(start, start + random.choice((1, 1, 1, 5)))

        def read_blocks(node: CustomCommandNode) -> str | None:
            path = f"/v1/blocks/{start}" if len(heights) == 1 else f"/v1/blocks?from={start}&until={heights[-1]}"
            start_time = time.monotonic()
            response = node.send_request("GET", path, timeout_s=60)
            self.read_times_s.append(time.monotonic() - start_time)
            if (response.status_code, response.error, response.body) == (200, None, self.chain.encode_records(heights)):
                return None
            return f"GET {path}: {response.status_code}, {response.error}, {response.body[:150]!r}"

        self.use_random_node(read_blocks)
        time.sleep(0.2)

    def stop_threads(self) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()


@use_tmpfs()
def check_rolling_upgrade() -> Verdict:
    released_path = Path(os.environ.get("CISTERN_RELEASED_BINARIES", ""), "cistern")
    require_condition(released_path.is_file(), "set CISTERN_RELEASED_BINARIES to the binary directory of 6f1e2f3")
    chain = Chain(block_interval_ms=BLOCK_INTERVAL_MS, body_bytes=128 << 10, epoch_bytes=EPOCH_BLOCK_COUNT << 17)
    # Both releases get the same genesis file, so the upgrade changes only the binary.
    chain.has_schedule = False
    chain.generate_history(HISTORY_BLOCK_COUNT)
    nodes = [CustomCommandNode(chain.genesis_path).set_base_command(str(released_path)) for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    seed_addresses = [node.listen_address for node in nodes[:4]]
    start_nodes(nodes, seed_addresses, "--memory-limit", "256MiB")
    workload = Workload(chain, nodes)
    workload.start_thread(workload.post_next_block)
    require_nodes(nodes, 60, ready=True)
    has_pruned = wait_for_nodes(
        nodes, lambda status: status["slice_epoch_count"] >= 5 and not status["unsaved_epoch_count"], 90
    )
    require_condition(
        has_pruned, f"the nodes of 6f1e2f3 did not prune: {summarize_statuses(nodes, 'unsaved_epoch_count')}"
    )
    for _ in range(READER_COUNT):
        workload.start_thread(workload.read_random_blocks)

    for index in range(BATCH_COUNT):
        batch, start_time = nodes[index::BATCH_COUNT], time.monotonic()
        workload.withdraw_nodes(batch)
        if any(exit_codes := [code != 0 for code in map_parallel(CustomCommandNode.stop_process, batch)]):
            workload.errors.append(f"{sum(exit_codes)} nodes of batch {index} did not exit with code 0")
        start_nodes([node.set_base_command() for node in batch], seed_addresses, "--memory-limit", "256MiB")
        if not wait_for_nodes(batch, lambda status: status["ready"], 60):
            return Verdict(False, f"batch {index} is not ready: {summarize_statuses(batch, 'not_ready_reason')}")
        workload.serving_nodes += batch
        log_progress(f"batch {index} is ready at height {chain.heights[-1]}, after {len(workload.read_times_s)} reads")
        time.sleep(max(0, start_time + MIN_BATCH_TIME_S - time.monotonic()))

    errors, sealed_count = workload.errors, len(chain.blocks) // EPOCH_BLOCK_COUNT
    if not wait_for_nodes(nodes, lambda status: status["slice_epoch_count"] >= sealed_count and status["ready"], 60):
        errors.append(f"slices are missing: {summarize_statuses(nodes, 'slice_epoch_count', 'not_ready_reason')}")
    if count_nodes(nodes, lambda status: status["banned_peer_count"] or status["local_error"]):
        errors.append(str(summarize_statuses(nodes, "banned_peer_count", "local_error")))
    archive_path = chain.write_records(Path("archive.blocks"), range(sealed_count * EPOCH_BLOCK_COUNT))
    network_arguments = ["--genesis", str(write_released_genesis(chain.genesis_path)), "--peer", seed_addresses[0]]
    result = run_command([get_binary_path(), "verify", *network_arguments, "--archive", str(archive_path)])
    if result.exit_code != 0:
        errors.append(f"verify --archive: {result}")
    workload.stop_threads()
    times_s = sorted(workload.read_times_s)
    return Verdict(
        not errors,
        f"{len(errors)} errors in {len(times_s)} reads (p50 {times_s[len(times_s) // 2]:.2f} s, "
        f"max {times_s[-1]:.1f} s) and {len(chain.blocks) - HISTORY_BLOCK_COUNT} live blocks; {errors[:5]}",
    )


if __name__ == "__main__":
    run_long_check(check_rolling_upgrade, 450)
