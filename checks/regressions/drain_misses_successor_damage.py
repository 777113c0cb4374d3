"""After `drain` exits 0, the data directory can be deleted with no loss (P21, P23).

The only other node has synced and scrubbed its store, and is then damaged. It is the named successor and loses its
header pack or a raw log, or it is the quorum of a default drain and has one decayed body. The control has no damage.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Chain, Node, Verdict, flip_bit, list_files, run_long_check, use_tmpfs
from maintenance_support import IS_CONTROL, run_drain

BLOCK_COUNT = 600
# The first scrub of an epoch follows 5 s after the start.
FIRST_SCRUB_TIME_S = 8
DRAIN_TIMEOUT_S = 60
FAULTS = ("deleted_pack", "deleted_log", "decayed_body")


def check_fault(chain: Chain, fault: str) -> Verdict:
    node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, chain.heights)
    successor = Node(chain.genesis_path, [node.listen_address]).start_process()
    successor.require_status(60, ready=True, held_height=BLOCK_COUNT - 1, unsaved_epoch_count=2)
    successor.stop_process()
    successor.start_process().require_status(60, ready=True, connected_peer_count=1)
    time.sleep(FIRST_SCRUB_TIME_S)
    paths = sorted(list_files(successor.data_directory, "*.pack" if fault == "deleted_pack" else "*.log"))
    # The scrub of bodies is still in the first log.
    path = paths[1 if fault == "deleted_log" else 0]
    if not IS_CONTROL and fault == "decayed_body":
        flip_bit(path, path.stat().st_size // 2)
    elif not IS_CONTROL:
        path.unlink()

    result = run_drain(node, [] if fault == "decayed_body" else [successor], DRAIN_TIMEOUT_S)
    node.delete_data()
    successor.kill_process()
    comparison = successor.start_process().require_status().read_blocks(chain, chain.heights)
    return Verdict(result.exit_code == 0 and comparison.is_complete(BLOCK_COUNT), f"{fault}: {result}, {comparison}")


@use_tmpfs()
def check_drains() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=256 << 10, epoch_bytes=64 << 20).generate_history(BLOCK_COUNT)
    with ThreadPoolExecutor(len(FAULTS)) as executor:
        verdicts = list(executor.map(lambda fault: check_fault(chain, fault), FAULTS))
    observation = "; ".join(verdict.observation for verdict in verdicts)
    return Verdict(all(verdict.is_correct for verdict in verdicts), observation)


if __name__ == "__main__":
    run_long_check(check_drains)
