"""A node whose drain has ended stays within `--monthly-upload-limit` after a restart (P65).

In one case a client reads `GET /v1/drain` after the successor has left. In the other, the disk is full during the
drain. With CISTERN_CONTROL=1 neither happens.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from disk_support import fill_file_system, mount_limited_tmpfs
from harness import Chain, Node, Verdict, require_condition, run_check, use_tmpfs
from maintenance_support import IS_CONTROL, run_drain

LIMIT_BYTES, VOLUME_BYTES = 20_000_000, 80 << 20
BLOCK_COUNT, JOINER_COUNT = 60, 4
FAULTS = ("late_status", "full_disk")


def measure_uploaded_bytes(chain: Chain, fault: str) -> int:
    source, volume = Node(chain.genesis_path), mount_limited_tmpfs(Path(fault), VOLUME_BYTES)
    source.data_directory = volume / "data"
    source.start_process("--monthly-upload-limit", LIMIT_BYTES).require_status().load_blocks(chain, chain.heights)
    successor = Node(chain.genesis_path, [source.listen_address]).start_process()
    successor.require_status(held_height=BLOCK_COUNT - 1)
    if fault == "full_disk" and not IS_CONTROL:
        fill_file_system(volume)
    result = run_drain(source, [successor], 40)
    require_condition(result.exit_code == 0, f"{fault}: drain: {result}")
    (volume / "filler").unlink(missing_ok=True)
    successor.stop_process()
    if fault == "late_status" and not IS_CONTROL:
        source.require_status(connected_peer_count=0).send_request("GET", "/v1/drain")
    source.stop_process()
    source.start_process("--monthly-upload-limit", LIMIT_BYTES).require_status()
    for _ in range(JOINER_COUNT):
        Node(chain.genesis_path, [source.listen_address]).run_rebuild(timeout_s=4)
    return int(source.get_status()["monthly_uploaded_bytes"])


@use_tmpfs()
def check_limit() -> Verdict:
    chain = Chain(body_bytes=1 << 17).generate_history(BLOCK_COUNT)
    with ThreadPoolExecutor(len(FAULTS)) as executor:
        uploaded_bytes = dict(executor.map(lambda fault: (fault, measure_uploaded_bytes(chain, fault)), FAULTS))
    return Verdict(max(uploaded_bytes.values()) <= LIMIT_BYTES, f"{uploaded_bytes=}")


if __name__ == "__main__":
    run_check(check_limit)
