"""The scenarios by name."""

from collections.abc import Callable

from ..driver import Driver, Profile
from .certificates import run_certificates
from .output_files import run_output_files
from .random_faults import OUTPUT_NODE_INDICES, RandomFaults
from .reinstall import run_reinstall
from .submissions import run_fork, run_lost_epoch, run_next_height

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
}
