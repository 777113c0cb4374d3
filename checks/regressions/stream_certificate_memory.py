"""Four streams of small blocks with the certificates of 150 validators keep a node within `--memory-limit`.

With CISTERN_CONTROL=1 the chain has 4 validators.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from client_support import IS_CONTROL, VariableChain, read_peak_resident_bytes
from harness import Node, Verdict, require_condition, run_long_check
from stream_support import read_stream

VALIDATOR_COUNT = 4 if IS_CONTROL else 150
BLOCK_COUNT = 1100
BODY_BYTES = 2000
STREAM_COUNT = 4
CONSUMER_BYTES_PER_S = 3e6
LIMIT_MIB = 64


def check_stream_certificate_memory() -> Verdict:
    chain = VariableChain(block_interval_ms=60_000, validator_count=VALIDATOR_COUNT)
    start_time_ms = chain.compute_start_time_ms(BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block(BODY_BYTES, start_time_ms, is_certified=False)
        chain.blocks[-1].certificate = chain.sign_block(chain.blocks[-1], range(VALIDATOR_COUNT))
    node = Node(chain.genesis_path).start_process().require_status()
    chain.post_records(node, chain.heights)
    node.stop_process()
    node.start_process("--memory-limit", f"{LIMIT_MIB}MiB").require_status(ready=True)
    time.sleep(2)
    idle_mib = read_peak_resident_bytes(node) >> 20

    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        paths = ["/v1/blocks?from=0"] * STREAM_COUNT
        byte_counts = set(executor.map(lambda path: read_stream(node, path, CONSUMER_BYTES_PER_S, 1 << 30), paths))
    require_condition(byte_counts == {len(chain.encode_records(chain.heights))}, f"the streams had {byte_counts} bytes")
    peak_mib = read_peak_resident_bytes(node) >> 20
    return Verdict(peak_mib <= LIMIT_MIB, f"{idle_mib=}, {peak_mib=}, {LIMIT_MIB=}")


if __name__ == "__main__":
    run_long_check(check_stream_certificate_memory)
