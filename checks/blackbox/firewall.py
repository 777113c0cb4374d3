"""Cuts nodes off from their peers with nftables, in private network and PID namespaces. Clients still reach the API."""

import os
import subprocess
import sys

from .network import API_PORT, RPC_PORT, Node

ISOLATION_VARIABLE = "CISTERN_CHECK_ISOLATED"
# `drop` loses the node's packets, `reject` resets its connections, and nodes with `partition` reach only each other.
CUT_OFF_KINDS = ["drop", "reject", "partition"]
RULESET = f"""
table ip faults {{
    set drop_nodes {{ type ipv4_addr; }}
    set reject_nodes {{ type ipv4_addr; }}
    set partition_nodes {{ type ipv4_addr; }}
    chain input {{
        type filter hook input priority 0;
        tcp dport {{ {API_PORT}, {RPC_PORT} }} accept
        tcp sport {{ {API_PORT}, {RPC_PORT} }} accept
        ip saddr @drop_nodes drop
        ip daddr @drop_nodes drop
        ip saddr @partition_nodes ip daddr != @partition_nodes drop
        ip daddr @partition_nodes ip saddr != @partition_nodes drop
        tcp flags & rst == rst accept
        ip saddr @reject_nodes meta l4proto tcp reject with tcp reset
        ip daddr @reject_nodes meta l4proto tcp reject with tcp reset
    }}
}}
"""


def is_isolated() -> bool:
    return os.getpid() == 1 and ISOLATION_VARIABLE in os.environ


def enter_namespaces() -> None:
    """Executes this command again in new namespaces, and there installs the rules."""
    if not is_isolated():
        command = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        command += ["--map-root-user"] if os.geteuid() else []
        os.execvpe("unshare", [*command, *sys.orig_argv], os.environ | {ISOLATION_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    run_nft(RULESET)


def run_nft(script: str) -> None:
    if not is_isolated():
        raise RuntimeError("a scenario that cuts nodes off needs a profile with is_isolated=True")
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def cut_off_node(node: Node, kind: str) -> None:
    node.log_fault("cut_off", kind)
    run_nft(f"add element ip faults {kind}_nodes {{ {node.address} }}")


def reconnect_node(node: Node, kind: str) -> None:
    node.log_fault("reconnect")
    run_nft(f"delete element ip faults {kind}_nodes {{ {node.address} }}")
