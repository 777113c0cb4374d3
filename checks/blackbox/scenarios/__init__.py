"""The scenarios by name."""

from collections.abc import Callable
from dataclasses import replace

from ..driver import Driver, Profile
from .archive import ArchiveStart
from .certificates import run_certificates
from .clocks import run_clocks
from .cometbft import CometFeed
from .drain import DrainRounds
from .lost_files import run_lost_files
from .lost_headers import run_lost_headers
from .output_files import run_output_files
from .pins import Pins
from .random_faults import OUTPUT_NODE_INDICES, RandomFaults
from .reinstall import run_reinstall
from .schedule import run_schedule
from .submissions import run_fork, run_lost_epoch, run_next_height
from .upload_limit import run_upload_limit


def create_isolated_profile(node_count: int, epoch_count: int) -> Profile:
    return Profile(node_count, epoch_count, has_handovers=True, is_isolated=True)


SCENARIOS: dict[str, tuple[Profile, Callable[[Driver], None]]] = {
    "small": (
        Profile(10, 3, block_interval_ms=500, seal_delay_blocks=20, output_node_indices=OUTPUT_NODE_INDICES),
        lambda driver: RandomFaults(driver, concurrent_fault_count=4, newcomer_memory_limit_mib=256).run_phases(),
    ),
    "large": (
        Profile(230, 4, 3, block_interval_ms=1000, seal_delay_blocks=20, output_node_indices=OUTPUT_NODE_INDICES),
        lambda driver: RandomFaults(driver, concurrent_fault_count=12, newcomer_memory_limit_mib=64).run_phases(),
    ),
    "reinstall": (Profile(node_count=10, epoch_count=1), run_reinstall),
    "next-height": (Profile(node_count=2, epoch_count=2), run_next_height),
    "lost-epoch": (Profile(node_count=1, epoch_count=3, imported_epoch_count=3), run_lost_epoch),
    "certificates": (Profile(node_count=6, epoch_count=5), run_certificates),
    "output-files": (Profile(node_count=1, epoch_count=3), run_output_files),
    "fork": (Profile(node_count=1, epoch_count=3), run_fork),
    "drain": (create_isolated_profile(node_count=8, epoch_count=4), lambda driver: DrainRounds(driver).run_rounds()),
    "pins": (create_isolated_profile(node_count=4, epoch_count=3), lambda driver: Pins(driver).run_phases()),
    "lost-files": (create_isolated_profile(node_count=1, epoch_count=3), run_lost_files),
    # Each epoch has over 256 blocks, so that the damage ends far above the first lost end of an epoch.
    "lost-headers": (Profile(2, 4, has_handovers=True, min_epoch_mib=21, is_isolated=True), run_lost_headers),
    "schedule": (create_isolated_profile(node_count=8, epoch_count=3), run_schedule),
    "clocks": (create_isolated_profile(node_count=11, epoch_count=2), run_clocks),
    "upload-limit": (create_isolated_profile(node_count=2, epoch_count=3), run_upload_limit),
    "cometbft": (
        Profile(node_count=8, epoch_count=5, block_interval_ms=500, is_isolated=True),
        lambda driver: CometFeed(driver).run_phases(),
    ),
    # Manifests do not fit the storage cap of a smaller epoch.
    "archive": (
        Profile(
            231,
            4,
            3,
            block_interval_ms=2000,
            seal_delay_blocks=100,
            has_handovers=True,
            min_epoch_mib=21,
            is_isolated=True,
        ),
        lambda driver: ArchiveStart(driver).run_phases(),
    ),
}
for name in ("small", "large"):
    profile, run_scenario = SCENARIOS[name]
    SCENARIOS[f"{name}-partitions"] = (replace(profile, has_handovers=True, is_isolated=True), run_scenario)
