"""After `cistern drain` exits 0, the data directory can be deleted with no loss (docs/retiring.md).

A mount hides confirmed blocks of the only holder: its `raw/` is not mounted after a stop or a kill, or a late mount's
volume is too full for the copy. The drain must time out, and a second one must end once the blocks are back.
Control: nothing is hidden.
"""

from collections.abc import Callable
from pathlib import Path

from disk_support import fill_file_system, mount_limited_tmpfs
from harness import Chain, Node, Verdict, run_long_check, run_tool, wait_until
from maintenance_support import IS_CONTROL, count_held_bodies, run_drain

REFUSAL_TIMEOUT_S = 12
DRAIN_TIMEOUT_S = 60


def check_drains(name: str, chain: Chain, holder: Node, restore_blocks: Callable[[], None]) -> Verdict:
    successor = Node(chain.genesis_path, [holder.listen_address]).start_process()
    first_result = run_drain(holder, [successor], DRAIN_TIMEOUT_S if IS_CONTROL else REFUSAL_TIMEOUT_S)
    result = first_result
    if first_result.exit_code != 0:
        restore_blocks()
        wait_until(lambda: holder.has_status(held_height=chain.heights[-1], local_error=None), DRAIN_TIMEOUT_S)
        result = run_drain(holder, [successor], DRAIN_TIMEOUT_S)
    holder.kill_process()
    successor.stop_process()
    body_count = count_held_bodies(successor, chain, chain.heights)
    return Verdict(
        result.exit_code == 0 and body_count == len(chain.blocks),
        f"{name}: first drain: {first_result}; last {result.exit_code=}; {body_count} of {len(chain.blocks)} bodies",
    )


def check_unmounted_bodies(chain: Chain, *, is_killed: bool) -> Verdict:
    disk_directory = mount_limited_tmpfs(Path(f"disk-{is_killed}"), 64 << 20)
    holder = Node(chain.genesis_path).start_process().require_status()
    holder.stop_process()
    raw_directory = holder.data_directory / "raw"
    run_tool("mount", "--bind", disk_directory, raw_directory)
    holder.start_process().require_status()
    for height in chain.heights:
        holder.load_blocks(chain, range(height, height + 1))
    holder.kill_process() if is_killed else holder.stop_process()
    if not IS_CONTROL:
        run_tool("umount", raw_directory)
    holder.start_process().require_status()
    return check_drains(
        f"unmounted, {is_killed=}", chain, holder, lambda: run_tool("mount", "--bind", disk_directory, raw_directory)
    )


def check_pending_copy(chain: Chain) -> Verdict:
    volume, mount_point = mount_limited_tmpfs(Path("volume"), 32 << 20), Path("mount")
    mount_point.mkdir()
    holder = Node(chain.genesis_path)
    holder.data_directory = volume / "data"
    holder.start_process().require_status().load_blocks(chain, range(10)).stop_process()
    holder.data_directory = mount_point / "data"
    holder.start_process().require_status().load_blocks(chain, chain.heights)
    filler_path = fill_file_system(volume)
    with filler_path.open("r+b") as file:
        file.truncate(0 if IS_CONTROL else filler_path.stat().st_size - (1 << 20))
    run_tool("mount", "--bind", volume, mount_point)
    wait_until(lambda: "cannot copy" in holder.read_log(), 10)
    holder.require_status()
    return check_drains("pending copy", chain, holder, filler_path.unlink)


def check_drain_hidden_by_mount() -> Verdict:
    chain = Chain(block_interval_ms=600_000).generate_history(60)
    verdicts = [check_unmounted_bodies(chain, is_killed=is_killed) for is_killed in (False, True)]
    verdicts.append(check_pending_copy(chain))
    return Verdict(
        all(verdict.is_correct for verdict in verdicts), "; ".join(verdict.observation for verdict in verdicts)
    )


if __name__ == "__main__":
    run_long_check(check_drain_hidden_by_mount, 400)
