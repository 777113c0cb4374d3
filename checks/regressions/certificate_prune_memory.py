"""Honest nodes without clients must stay within `--memory-limit` while they code imported certificates.

128 nodes import 64 intervals with a certificate on each block, and prune those certificates together. With
`CISTERN_CONTROL=1`, the archive has no optional certificates.
"""

from durability_support import IS_CONTROL, ValidatorChain, start_nodes, write_archive
from harness import Node, Verdict, import_distinct_slices, run_long_check, use_tmpfs, wait_until
from stream_support import get_peak_resident_bytes

NODE_COUNT = 128
MIN_SAVED_SLICES = 112
BLOCK_COUNT = 64 * 256 + 2
MEMORY_LIMIT_MIB = 64
OBSERVATION_S = 100


@use_tmpfs()
def check_memory() -> Verdict:
    chain = ValidatorChain(
        validator_count=4, signature_count=3, block_interval_ms=600_000, body_bytes=1024, epoch_bytes=4 << 20
    ).generate_history(BLOCK_COUNT)
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    records = chain.encode_sparse_records(chain.heights, () if IS_CONTROL else chain.heights)
    import_distinct_slices(nodes, write_archive(records))
    arguments = ("--memory-limit", f"{MEMORY_LIMIT_MIB}MiB", "--min-saved-slices", MIN_SAVED_SLICES)
    start_nodes(nodes, [node.listen_address for node in nodes[:3]], *arguments)

    def list_peaks_mib() -> list[int]:
        return [get_peak_resident_bytes(node) >> 20 for node in nodes]

    wait_until(lambda: max(list_peaks_mib()) > 1.25 * MEMORY_LIMIT_MIB, OBSERVATION_S)
    peaks_mib = list_peaks_mib()
    excess_count = sum(peak > MEMORY_LIMIT_MIB for peak in peaks_mib)
    return Verdict(excess_count == 0, f"{excess_count} nodes exceed {MEMORY_LIMIT_MIB} MiB; {max(peaks_mib)=}")


if __name__ == "__main__":
    run_long_check(check_memory, 480)
