"""Four lying hosts that claim the slice ids of the honest holders do not stop the rebuild from 120 honest slices.

Of 200 distinct slices, a chosen 40% are lost, so that peeling stalls early. Each liar key claims the id of one
remaining holder. It serves the droplets that peeling can verify, and corrupts all others, so it withholds nothing and
is never caught. With CISTERN_CONTROL=1 the same keys corrupt nothing.
"""

import bisect
import collections
import itertools
import math
import os
import random
import signal
import struct
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

from blake3 import blake3
from durability_support import log_progress, map_parallel
from harness import (
    Chain,
    Node,
    Verdict,
    disable_raw_imports,
    require_condition,
    run_long_check,
    start_network,
    use_tmpfs,
    wait_for_exit,
)
from mock_peer import (
    DROPLET,
    IS_CONTROL,
    Announcement,
    Droplets,
    MockPeer,
    Parser,
    connect_peers,
    generate_fixed_history,
    get_block_id,
    load_slices,
    start_task,
)

SAVED_SLICE_COUNT = 200
HONEST_NODE_COUNT = 120
LYING_HOST_COUNT = 4
LIAR_KEY_COUNT = 120
EPOCH_BLOCK_COUNT = 128
BODY_BYTES = 65_536
REBUILD_TIMEOUT_S = 150  # The control takes about 3 s.
SYMBOL_COUNT = 1024
SPARSE_SLOT_COUNT = 10
SWAP_COUNT = 1500
WORD_MASK = (1 << 64) - 1
FIXED_ONE = 1 << 16

Graph = Mapping[int, Sequence[set[int]]]


def mix_bits(value: int) -> int:
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & WORD_MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & WORD_MASK
    return value ^ value >> 31


def compute_ln(value: int) -> int:
    logarithm = value.bit_length() - 17
    mantissa = value >> logarithm
    for _ in range(16):
        mantissa = mantissa * mantissa // FIXED_ONE
        bit = mantissa // (2 * FIXED_ONE)
        mantissa, logarithm = mantissa >> bit, 2 * logarithm + bit
    return logarithm * 45_426 // FIXED_ONE


def list_cumulative_weights() -> list[int]:
    """Returns the robust soliton table of docs/coding.md, from degree 2 on."""
    ripple = 3 * compute_ln(2 * SYMBOL_COUNT * FIXED_ONE) * math.isqrt(SYMBOL_COUNT << 32) // (100 * FIXED_ONE)
    spike_degree = SYMBOL_COUNT * FIXED_ONE // ripple
    weights = (
        FIXED_ONE * FIXED_ONE // (degree * (degree - 1))
        + (ripple * FIXED_ONE // (degree * SYMBOL_COUNT) if degree < spike_degree else 0)
        + (ripple * compute_ln(2 * ripple) // SYMBOL_COUNT if degree == spike_degree else 0)
        for degree in range(2, SYMBOL_COUNT + 1)
    )
    return list(itertools.accumulate(weights))


def build_graph(chain: Chain) -> Graph:
    """Returns the neighbors of the sparse droplets of epoch 0, by slice id and slot."""
    key = blake3(b"cistern/graph/v1" + chain.chain_id + get_block_id(chain, EPOCH_BLOCK_COUNT - 1)).digest()
    first_key, second_key, rotation = struct.unpack_from("<QQQ", key)
    weights = list_cumulative_weights()

    def draw_neighbors(slice_id: int, slot: int) -> set[int]:
        if slot == 0:
            return {(slice_id + rotation) % SYMBOL_COUNT}
        seed = mix_bits(mix_bits((slice_id << 32 | slot) ^ first_key) ^ second_key)
        words = (mix_bits(seed + index * 0x9E3779B97F4A7C15 & WORD_MASK) for index in itertools.count(1))
        degree = bisect.bisect_right(weights, next(words) * weights[-1] >> 64) + 2
        neighbors: set[int] = set()
        for limit in range(SYMBOL_COUNT - degree, SYMBOL_COUNT):
            symbol = next(words) * (limit + 1) >> 64
            neighbors.add(limit if symbol in neighbors else symbol)
        return neighbors

    slots = range(SPARSE_SLOT_COUNT)
    return {slice_id: [draw_neighbors(slice_id, slot) for slot in slots] for slice_id in range(SAVED_SLICE_COUNT)}


def peel_slices(graph: Graph, slice_ids: Sequence[int]) -> set[int]:
    """Returns the symbols that peeling resolves."""
    droplets = [neighbors for slice_id in slice_ids for neighbors in graph[slice_id]]
    unknown_counts, indices_by_symbol = [len(neighbors) for neighbors in droplets], collections.defaultdict(list)
    for index, neighbors in enumerate(droplets):
        for symbol in neighbors:
            indices_by_symbol[symbol].append(index)
    known_symbols: set[int] = set()
    ripple = [index for index, count in enumerate(unknown_counts) if count == 1]
    while ripple:
        for symbol in droplets[ripple.pop()] - known_symbols:
            known_symbols.add(symbol)
            for index in indices_by_symbol[symbol]:
                unknown_counts[index] -= 1
                if unknown_counts[index] == 1:
                    ripple.append(index)
    return known_symbols


def select_remaining_ids(graph: Graph) -> list[int]:
    """Returns `HONEST_NODE_COUNT` slice ids of which peeling resolves few symbols."""
    kept_ids: list[int] = []
    lost_ids = list(graph)
    while len(kept_ids) < HONEST_NODE_COUNT:
        known_symbols = peel_slices(graph, kept_ids)
        gains = [
            sum({1: 1, 2: 0.45, 3: 0.12}.get(len(neighbors - known_symbols), 0) for neighbors in graph[slice_id])
            for slice_id in lost_ids
        ]
        kept_ids.append(lost_ids.pop(gains.index(min(gains))))
    generator, min_count = random.Random(1), len(peel_slices(graph, kept_ids))
    for _ in range(SWAP_COUNT):
        kept_index, lost_index = generator.randrange(len(kept_ids)), generator.randrange(len(lost_ids))
        swapped_ids = [*kept_ids[:kept_index], lost_ids[lost_index], *kept_ids[kept_index + 1 :]]
        if (known_count := len(peel_slices(graph, swapped_ids))) <= min_count:
            lost_ids[lost_index], kept_ids, min_count = kept_ids[kept_index], swapped_ids, known_count
    return kept_ids


class CopyingLiar(MockPeer):
    """Claims `slice_id`, and corrupts each droplet that has a neighbor outside `known_symbols`."""

    def __init__(
        self, source_ip: str, slice_id: int, droplets: Droplets, graph: Graph, known_symbols: set[int]
    ) -> None:
        super().__init__(source_ip)
        self.slice_id, self.droplets = slice_id, droplets
        self.unknown_neighbors = [neighbors - known_symbols for neighbors in graph[slice_id]]
        self.false_count = 0

    def handle_announcement(self) -> None:
        self.send_control(Announcement(self.node_announcement.tip, self.slice_id, [(0, 1)]).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind != DROPLET:
            return self.send_refusal(request_id)
        epoch, _, slot = parser.read_varint(), parser.read_varint(), parser.read_varint()
        payload = self.droplets[epoch, slot]
        if not IS_CONTROL and (slot >= SPARSE_SLOT_COUNT or self.unknown_neighbors[slot]):
            self.false_count += 1
            payload = self.corrupt_payload(slot, payload)
        self.send_data(request_id, payload)

    def corrupt_payload(self, slot: int, payload: bytes) -> bytes:
        """The false sparse droplets are all the encoding of one other epoch, so they agree with each other."""
        if slot >= SPARSE_SLOT_COUNT:
            return os.urandom(len(payload))
        value = int.from_bytes(payload)
        for symbol in self.unknown_neighbors[slot]:
            value ^= int.from_bytes(blake3(b"%d" % symbol).digest()) << 800
        return value.to_bytes(len(payload))


@use_tmpfs()
def check_copied_ids_stall_solver() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    generate_fixed_history(chain, EPOCH_BLOCK_COUNT + 1)
    graph = build_graph(chain)
    slice_ids = select_remaining_ids(graph)
    known_symbols = peel_slices(graph, slice_ids)
    log_progress(f"peeling resolves {len(known_symbols)} of {SYMBOL_COUNT} symbols")
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    nodes = [Node(chain.genesis_path) for _ in slice_ids]
    disable_raw_imports()
    map_parallel(lambda index: nodes[index].import_archive(archive_path, slice_ids[index]), range(len(nodes)))
    slices = load_slices(chain, archive_path, slice_ids)
    seed_addresses = start_network(nodes)
    time.sleep(8)  # The addresses propagate.

    liars = [
        CopyingLiar(f"127.66.{index % LYING_HOST_COUNT}.1", slice_id, slices[slice_id], graph, known_symbols)
        for index, slice_id in zip(range(LIAR_KEY_COUNT), itertools.cycle(slice_ids), strict=False)
    ]
    joiner, output_path = Node(chain.genesis_path, seed_addresses), Path("output.blocks")
    # On loopback the rebuild could end before the liars have connected, so the seeds are paused until then.
    for node in nodes[: len(seed_addresses)]:
        node.process.send_signal(signal.SIGSTOP)
    joiner.start_process("--timeout-s", REBUILD_TIMEOUT_S, "--output", output_path, subcommand="rebuild")
    start_task(connect_peers(liars, joiner.listen_address)).result(30)
    for node in nodes[: len(seed_addresses)]:
        node.process.send_signal(signal.SIGCONT)
    start_time, status = time.monotonic(), ""
    if wait_for_exit(joiner.process, REBUILD_TIMEOUT_S - 10) is None:
        status = joiner.format_status("outbound_peer_count", "banned_peer_count", "unavailable_height")
    exit_code = wait_for_exit(joiner.process, 30)
    false_count = sum(liar.false_count for liar in liars)
    require_condition(IS_CONTROL or false_count, "no liar was asked for a droplet that it corrupts")
    comparison = chain.compare_file(output_path)
    return Verdict(
        exit_code == 0 and comparison.is_complete(len(chain.blocks)),
        f"{exit_code=} after {time.monotonic() - start_time:.0f} s, {comparison} of {len(chain.blocks)} blocks; "
        f"{false_count=} from {LIAR_KEY_COUNT} keys on {LYING_HOST_COUNT} hosts; {status}",
    )


if __name__ == "__main__":
    run_long_check(check_copied_ids_stall_solver, 400)
