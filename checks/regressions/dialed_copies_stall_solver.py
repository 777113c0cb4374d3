"""Dialable liars that copy the slice ids of honest holders do not stop the rebuild from 120 honest slices.

Of 200 distinct slices, a chosen 40% are lost, so that peeling stalls early. The liars are a third of the holders, each
in its own subnet. They are real nodes, in whose slice files every droplet is false that peeling cannot verify.
With CISTERN_CONTROL=1, their files are unchanged.
"""

import functools
import operator
import random
import time
from collections.abc import Sequence
from pathlib import Path

from blake3 import blake3
from copied_ids_stall_solver import (
    BODY_BYTES,
    EPOCH_BLOCK_COUNT,
    REBUILD_TIMEOUT_S,
    build_graph,
    peel_slices,
)
from durability_support import map_parallel
from harness import Chain, Node, Verdict, disable_raw_imports, list_files, run_long_check, start_network, use_tmpfs
from mock_peer import IS_CONTROL, SLICE_DROPLET_COUNT, generate_fixed_history, load_droplets

# The result of 40,000 swaps of a local search for the fewest symbols in 16 generations of peeling. 161 symbols peel.
HONEST_IDS = [
    52, 4, 159, 59, 169, 98, 13, 186, 33, 154, 168, 48, 87, 23, 77, 15, 31, 153, 129, 132, 181, 89, 42, 45, 41, 115,
    63, 191, 175, 143, 37, 126, 32, 58, 72, 2, 123, 141, 133, 138, 110, 162, 5, 73, 43, 21, 62, 152, 182, 180, 112,
    195, 164, 47, 86, 134, 119, 166, 46, 140, 1, 16, 188, 101, 38, 127, 64, 148, 163, 82, 173, 40, 137, 142, 174, 60,
    22, 172, 160, 130, 120, 107, 146, 14, 185, 190, 90, 12, 179, 34, 99, 66, 94, 8, 136, 95, 184, 108, 165, 24, 150,
    156, 20, 131, 102, 147, 111, 117, 84, 158, 44, 183, 70, 114, 50, 104, 192, 80, 199, 139,
]  # fmt: skip
LIAR_COUNT = 60
ERROR_RANK = 16
REBUILD_COUNT = 3
CRC32C_POLYNOMIAL = 0x105EC76F1  # Reflected.


def generate_error(seed: str) -> int:
    """Returns a pseudorandom multiple of `CRC32C_POLYNOMIAL`, whose XOR changes no checksum of a slice file."""
    factor = int.from_bytes(blake3(seed.encode()).digest(256))
    return functools.reduce(operator.xor, (factor << bit for bit in range(33) if CRC32C_POLYNOMIAL >> bit & 1))


def corrupt_slice(node: Node, slice_id: int, droplet_bytes: int, unknown_neighbors: Sequence[set[int]]) -> None:
    """Each error is a random element of one space of dimension `ERROR_RANK`."""
    (path,) = list_files(node.data_directory, "*.slice")
    content = bytearray(path.read_bytes())
    for slot in range(SLICE_DROPLET_COUNT):
        if slot < len(unknown_neighbors) and not unknown_neighbors[slot]:
            continue
        seeds = [str(bit) for bit in range(ERROR_RANK) if random.Random(f"{slice_id}/{slot}/{bit}").random() < 0.5]
        offset = len(content) - (SLICE_DROPLET_COUNT - slot) * droplet_bytes
        value = int.from_bytes(content[offset : offset + droplet_bytes], "little")
        value = functools.reduce(operator.xor, map(generate_error, seeds), value)
        content[offset : offset + droplet_bytes] = value.to_bytes(droplet_bytes, "little")
    path.write_bytes(content)


@use_tmpfs()
def check_rebuild() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=BODY_BYTES, epoch_bytes=EPOCH_BLOCK_COUNT * BODY_BYTES)
    generate_fixed_history(chain, EPOCH_BLOCK_COUNT + 1)
    graph = build_graph(chain)
    known_symbols = peel_slices(graph, HONEST_IDS)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)

    def score_sparse_droplets(slice_id: int) -> float:
        return sum({2: 1, 3: 0.3}.get(len(neighbors - known_symbols), 0) for neighbors in graph[slice_id])

    copied_ids = sorted(HONEST_IDS, key=score_sparse_droplets, reverse=True)[:LIAR_COUNT]
    slice_ids = HONEST_IDS + copied_ids
    nodes = [Node(chain.genesis_path) for _ in slice_ids]
    disable_raw_imports()
    map_parallel(lambda index: nodes[index].import_archive(archive_path, slice_ids[index]), range(len(nodes)))
    droplet_bytes = len(load_droplets(chain, archive_path, 0)[0, 0])
    if not IS_CONTROL:
        for node, slice_id in zip(nodes[len(HONEST_IDS) :], copied_ids, strict=True):
            corrupt_slice(node, slice_id, droplet_bytes, [neighbors - known_symbols for neighbors in graph[slice_id]])
    seed_addresses = start_network(nodes)
    time.sleep(8)  # The addresses propagate.

    durations_s = []
    for index in range(REBUILD_COUNT):
        joiner, output_path = Node(chain.genesis_path, seed_addresses), Path(f"output-{index}.blocks")
        start_time = time.monotonic()
        result = joiner.run_rebuild("--output", output_path, timeout_s=REBUILD_TIMEOUT_S)
        durations_s.append(round(time.monotonic() - start_time))
        comparison = chain.compare_file(output_path)
        if result.exit_code != 0 or not comparison.is_complete(len(chain.blocks)):
            return Verdict(False, f"{durations_s=}, {comparison}, {result}")
    return Verdict(True, f"{durations_s=}")


if __name__ == "__main__":
    run_long_check(check_rebuild, 600)
