"""Checks that nodes behind separate nftables routers connect directly. Needs root and `nft`.

The public nodes are paused while blocks are posted, so only a direct connection can carry them. A third node is
behind a router that randomizes ports: its attempts must fail quietly, and it must get the blocks from the public nodes.
"""

import argparse
import re
import signal
import time
from pathlib import Path

from routers.flows import check_flows
from routers.homes import Launcher, attach_namespace, create_home, read_status, wait_until
from routers.join import check_join
from uplink.link import Namespace, create_namespace, run_isolated

PUBLIC_NODE_COUNT = 4
BLOCK_COUNT = 200
# One attempt from each of the two other homes, and 7 SYNs within an attempt's 5 s.
MAX_SYN_COUNT = 14
CHAIN_ARGUMENTS = ["--ledger", "reference", "--certify-all", "--block-count", str(BLOCK_COUNT)]


def has_direct_connection(host: Namespace) -> bool:
    return bool(host.run_commands("ss --no-header --tcp state established dst 10.2.0.0/16"))


def has_all_blocks(host: Namespace) -> bool:
    return bool(read_status(host)["held_height"] == BLOCK_COUNT - 1)


def count_syns(router: Namespace) -> int:
    """Returns the SYNs that `router` has received from the listening ports of the other homes."""
    return int(re.findall(r"packets (\d+)", router.run_commands("nft list chain router count"))[0])


def check_routers(arguments: argparse.Namespace, directory: Path) -> bool:
    launcher, binary = (
        Launcher(arguments.target_directory, directory, CHAIN_ARGUMENTS),
        arguments.target_directory / "cistern",
    )
    backbone = create_namespace()
    public_binaries = [binary, *filter(None, [arguments.released_binary])] * PUBLIC_NODE_COUNT
    public_hosts = [attach_namespace(backbone, f"10.1.{index}") for index in range(len(public_binaries))]
    public_nodes = list(map(launcher.start_node, public_hosts, public_binaries))
    (_, sender), (_, receiver) = create_home(backbone, 0), create_home(backbone, 1)
    randomizing_router, randomized = create_home(backbone, 2, "fully-random")
    for host in sender, receiver, randomized:
        launcher.start_node(host, binary)

    wait_until("two homes are connected", lambda: has_direct_connection(sender) and has_direct_connection(receiver))
    wait_until("the randomizing router got a SYN", lambda: count_syns(randomizing_router) > 0)
    time.sleep(10)
    for node in public_nodes:
        node.send_signal(signal.SIGSTOP)
    launcher.post_chain(sender)
    wait_until("the blocks crossed both routers", lambda: has_all_blocks(receiver))
    is_isolated = not has_direct_connection(randomized) and not has_all_blocks(randomized)
    for node in public_nodes:
        node.send_signal(signal.SIGCONT)
    wait_until("all other nodes have the blocks", lambda: all(map(has_all_blocks, [randomized, *public_hosts])))

    syn_count, warnings = count_syns(randomizing_router), (directory / f"{randomized.process_id}.log").read_text()
    has_passed = is_isolated and syn_count <= MAX_SYN_COUNT and not warnings
    print(
        f"{'PASS' if has_passed else 'FAIL'} behind the randomizing router: no direct connection {is_isolated}, "
        f"{syn_count} SYNs (maximum {MAX_SYN_COUNT}), warnings {warnings!r}"
    )
    return has_passed


def main() -> None:
    parser = argparse.ArgumentParser(prog="checks/run routers", description=__doc__)
    parser.add_argument("target_directory", type=Path, help="contains cistern and examples/generate_chain")
    parser.add_argument("--released-binary", type=Path, help="half of the public nodes and holders run this `cistern`")
    parser.add_argument("--join", action="store_true", help="check instead that holders find a joiner")
    parser.add_argument("--flows", action="store_true", help="check instead a rebuild and a prune within 150 flows")
    arguments = parser.parse_args()
    run_check = check_flows if arguments.flows else check_join if arguments.join else check_routers
    run_isolated("routers", lambda directory: run_check(arguments, directory))


if __name__ == "__main__":
    main()
