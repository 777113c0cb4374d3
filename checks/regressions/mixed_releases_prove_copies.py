"""A network in which every second node runs fbac5cc6 saves, prunes and rebuilds history whose holders have copied it.

Neither release alone has the 110 holders that save an epoch or a bundle.
Requires the binary directory of fbac5cc6 in CISTERN_KEYED_BINARIES. With CISTERN_CONTROL=1, all run this release.
"""

import os
from pathlib import Path

from durability_support import IS_CONTROL, count_nodes
from harness import Node, Verdict, get_binary_path, require_condition, run_long_check, use_tmpfs
from released_versions import check_rebuild
from saving_support import ArchivedNetwork

VOLUNTEER_COUNT = 140


class ReleasedNode(Node):
    def build_command(self, subcommand: str, *arguments: object) -> list[str]:
        path = Path(get_binary_path()) if IS_CONTROL else Path(os.environ.get("CISTERN_KEYED_BINARIES", ""), "cistern")
        require_condition(path.is_file(), "set CISTERN_KEYED_BINARIES to the binary directory of fbac5cc6")
        return [str(path), *super().build_command(subcommand, *arguments)[1:]]


@use_tmpfs()
def check_mixed_releases() -> Verdict:
    network, node_types = ArchivedNetwork(), (Node, ReleasedNode)
    chain, genesis_path = network.chain, network.genesis_path
    volunteers = [node_types[index % 2](genesis_path) for index in range(VOLUNTEER_COUNT)]
    network.start_volunteers(volunteers)
    errors = [*network.check_pruning(volunteers[0], volunteers), *network.check_release()]
    for node_type in node_types:
        newcomer = node_type(genesis_path, [node.listen_address for node in volunteers[:2]])
        errors += check_rebuild(
            f"rebuild of a {node_type.__name__}", chain, newcomer, chain.encode_records(chain.heights)
        )
    if ban_count := count_nodes(volunteers, lambda status: status["banned_peer_count"]):
        errors.append(f"{ban_count} nodes have banned a peer")
    return Verdict(not errors, "; ".join(errors) or "both releases prune and rebuild, and verify --archive exits 0")


if __name__ == "__main__":
    run_long_check(check_mixed_releases, 900)
