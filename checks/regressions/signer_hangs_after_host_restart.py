"""`sign-manifests --follow` exits or continues to sign after the host of its node has lost power and restarted.

A packet filter drops the closing packets of the killed node, which a host without power does not send.
With CISTERN_CONTROL=1, those packets arrive.
"""

import json
import subprocess
import time
from pathlib import Path

from blake3 import blake3
from harness import Chain, Node, Verdict, get_binary_path, require_condition, run_check, run_tool, wait_until
from operator_support import IS_CONTROL

CLIENT_TIMEOUT_S = 5
OBSERVATION_TIME_S = 100


def list_draft_epochs(node: Node) -> list[list[int]]:
    return list(json.loads(node.send_request("GET", "/v1/manifests").body)["draft_epochs"])


def check_signer() -> Verdict:
    chain = Chain(body_bytes=262_144, epoch_bytes=32 << 20).generate_history(260)
    node = Node(chain.genesis_path).start_process().require_status().load_blocks(chain, range(130))
    Path("validator.key").write_text(blake3(b"validator 0").hexdigest())
    options = ["--genesis", str(chain.genesis_path), "--key", "validator.key", "--api", node.api_address]
    signer = subprocess.Popen(
        [get_binary_path(), "sign-manifests", *options, "--follow", "--timeout-s", str(CLIENT_TIMEOUT_S)],
        stderr=subprocess.DEVNULL,
    )
    require_condition(wait_until(lambda: list_draft_epochs(node) == [[0, 1]], 20), "epoch 0 was not signed")
    time.sleep(1)
    if not IS_CONTROL:
        run_tool("nft", "add table ip outage; add chain ip outage input { type filter hook input priority 0; }")
        run_tool("nft", f"add rule ip outage input tcp sport {node.api_port} drop")
    node.kill_process()
    if not IS_CONTROL:
        # The kernel discards the orphaned socket, as a restart of the host does.
        Path("/proc/sys/net/ipv4/tcp_orphan_retries").write_text("1")
        time.sleep(5)
        run_tool("nft", "delete table ip outage")
    node.start_process().require_status().load_blocks(chain, range(130, 260)).require_status(sealed_epoch_count=2)
    is_correct = wait_until(
        lambda: signer.poll() is not None or list_draft_epochs(node) == [[0, 2]], OBSERVATION_TIME_S
    )
    return Verdict(is_correct, f"signer exit_code={signer.poll()}, draft_epochs={list_draft_epochs(node)}")


if __name__ == "__main__":
    run_check(check_signer)
