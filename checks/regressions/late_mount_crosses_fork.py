"""A node halts if a late volume holds another certified branch than the blocks that it has confirmed and delivered.

Control: the volume holds a prefix of the same branch.
"""

import io
from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, require_condition, run_check, run_tool, wait_for_exit

FORK_HEIGHT = 10
RECOVERY_TIMEOUT_S = 15


def check_late_mount_crosses_fork() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(20)
    volume_chain = chain.create_fork(FORK_HEIGHT)
    while not IS_CONTROL and len(volume_chain.blocks) < len(chain.blocks):
        volume_chain.append_block()
    volume, mount_point = Path("volume"), Path("mount")
    mount_point.mkdir()
    node = Node(chain.genesis_path)
    node.data_directory = volume / "data"
    node.start_process().require_status().load_blocks(volume_chain, volume_chain.heights).stop_process()

    node.data_directory = mount_point / "data"
    node.start_process().require_status().load_blocks(chain, chain.heights)
    require_condition(node.read_blocks(chain, range(15)).is_complete(15), "heights 0 to 14 are not readable")
    run_tool("mount", "--bind", volume, mount_point)
    if (exit_code := wait_for_exit(node.process, RECOVERY_TIMEOUT_S)) is not None:
        has_evidence = (node.data_directory / "fork-evidence").exists()
        return Verdict(has_evidence and not IS_CONTROL, f"{exit_code=}, {has_evidence=}")
    response = node.require_status().send_request("GET", "/v1/blocks?from=15")
    comparison = chain.compare_stream(io.BytesIO(response.body), 15)
    return Verdict(
        response.status_code == 200 and comparison.is_complete(5),
        f"the stream from height 15 has status_code={response.status_code}, {comparison}; "
        f"{node.format_status('ready', 'local_error')}",
    )


if __name__ == "__main__":
    run_check(check_late_mount_crosses_fork)
