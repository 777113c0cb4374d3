"""A key file and a signer command attest manifests in a network that also has a node of 0.2.0.

Requires the binary directory of 6f1e2f3 in CISTERN_RELEASED_BINARIES.

Expected: upgraded nodes get the manifests, the node of 0.2.0 keeps its connections, and nobody is banned.
"""

import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

from harness import (
    Chain,
    CustomCommandNode,
    Node,
    Verdict,
    get_binary_path,
    require_condition,
    run_check,
    update_schedule,
    wait_until,
)

SIGNER_PROGRAM = """
import sys
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(open("1.key").read()))
print(key.sign(sys.stdin.buffer.read()).hex())
"""


def check_mixed_network() -> Verdict:
    released_path = Path(os.environ.get("CISTERN_RELEASED_BINARIES", ""), "cistern")
    require_condition(released_path.is_file(), "set CISTERN_RELEASED_BINARIES to the binary directory of 6f1e2f3")
    chain = Chain(body_bytes=1 << 20, epoch_bytes=32 << 20).generate_history(70)
    commands = [[get_binary_path(), "generate-key", f"{index}.key"] for index in range(3)]
    public_keys = [subprocess.check_output(command, text=True).strip() for command in commands]
    keys_genesis_path = Path("keys.toml")
    genesis_text = update_schedule(chain.genesis_path).read_text()
    keys_genesis_path.write_text(f"{genesis_text}\n[manifests]\nkeys = {json.dumps(public_keys)}\n")

    signer_command = shlex.join([sys.executable, "-c", SIGNER_PROGRAM])
    signer = Node(keys_genesis_path).start_process("--manifest-key", "0.key", "--signer-command", signer_command)
    released = CustomCommandNode(chain.genesis_path, [signer.listen_address])
    released.set_base_command(str(released_path)).start_process("-v")
    signer.require_status(connected_peer_count=1).load_blocks(chain, chain.heights)
    joiner = Node(keys_genesis_path, [released.listen_address, signer.listen_address]).start_process()
    released.require_status(slice_epoch_count=2)
    is_attested = wait_until(lambda: joiner.has_status(manifest_epoch_count=2, slice_epoch_count=2), 60)
    nodes = [signer, released, joiner]
    is_connected = wait_until(lambda: all(node.has_status(connected_peer_count=2) for node in nodes), 30)
    has_fault = wait_until(
        lambda: not all(node.has_status(banned_peer_count=0, connected_peer_count=2) for node in nodes), 12
    )
    fields = ("manifest_epoch_count", "connected_peer_count", "banned_peer_count")
    summary = "; ".join(node.format_status(*fields) for node in nodes)
    return Verdict(is_attested and is_connected and not has_fault, summary)


if __name__ == "__main__":
    run_check(check_mixed_network)
