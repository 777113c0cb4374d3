"""Two branches that the same validators certified halt their nodes, also if each then hands over to other validators.

Uses the rotating ledger of docs/ledger-formats.md. Control: neither branch has a handover.
"""

import hashlib
import json
import struct
from collections.abc import Sequence
from pathlib import Path

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from fault_support import IS_CONTROL
from harness import Node, Verdict, get_unix_time_ms, require_condition, run_check, wait_until

NETWORK = "regression"
BLOCK_INTERVAL_MS = 60_000
BODY_BYTES = 2000
BLOCK_COUNT, FORK_HEIGHT, HANDOVER_HEIGHT = 60, 50, 53
HALT_TIMEOUT_S = 30


def derive_keys(name: str) -> list[Ed25519PrivateKey]:
    return [Ed25519PrivateKey.from_private_bytes(blake3(f"{name} {index}".encode()).digest()) for index in range(4)]


def encode_public_keys(keys: Sequence[Ed25519PrivateKey]) -> list[bytes]:
    return [key.public_key().public_bytes_raw() for key in keys]


def encode_branch(chain_id: bytes, first_timestamp_ms: int, branch_name: str, next_set_name: str) -> bytes:
    keys, parent_id, records = derive_keys("genesis"), chain_id, []
    for height in range(BLOCK_COUNT):
        body = blake3(f"{branch_name if height >= FORK_HEIGHT else 'common'}/{height}".encode()).digest(BODY_BYTES)
        next_keys = derive_keys(next_set_name) if height == HANDOVER_HEIGHT and not IS_CONTROL else []
        header = (
            parent_id
            + struct.pack(">Q", height)
            + hashlib.sha256(body).digest()
            + struct.pack(">QIB", first_timestamp_ms + height * BLOCK_INTERVAL_MS, BODY_BYTES, len(next_keys))
            + b"".join(encode_public_keys(next_keys))
        )
        parent_id = hashlib.sha256(header).digest()
        message = b"cistern/block/v1" + chain_id + parent_id
        entries = [struct.pack("<H", index) + key.sign(message) for index, key in enumerate(keys[:3])]
        records.append(header + struct.pack("<H", len(entries)) + b"".join(entries) + body)
        keys = next_keys or keys
    return b"".join(records)


def check_fork_after_handover() -> Verdict:
    public_keys = encode_public_keys(derive_keys("genesis"))
    chain_id = blake3(
        b"cistern/rotating-chain/v1"
        + struct.pack("<I", len(NETWORK))
        + NETWORK.encode()
        + struct.pack("<QIH", BLOCK_INTERVAL_MS, BODY_BYTES, len(public_keys))
        + b"".join(public_keys)
    ).digest()
    genesis_path = Path("genesis.toml")
    genesis_path.write_text(
        f'network = "{NETWORK}"\nledger = "rotating"\nblock_interval_ms = {BLOCK_INTERVAL_MS}\n'
        f"max_block_bytes = {BODY_BYTES}\nvalidators = {json.dumps([key.hex() for key in public_keys])}\n"
    )
    first_timestamp_ms = get_unix_time_ms() - (BLOCK_COUNT - 1) * BLOCK_INTERVAL_MS
    nodes = [Node(genesis_path).start_process().require_status() for _ in range(2)]
    for node, branch_name in zip(nodes, ("left", "right"), strict=True):
        records = encode_branch(chain_id, first_timestamp_ms, branch_name, branch_name)
        response = node.send_request("POST", "/v1/blocks", records)
        require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    nodes[1].stop_process()
    nodes[1].seed_addresses = [nodes[0].listen_address]
    nodes[1].start_process()

    is_halted = wait_until(lambda: not any(node.is_running() for node in nodes), HALT_TIMEOUT_S)
    require_condition(is_halted or not nodes[0].has_status(downloaded_bytes=0), "the nodes did not connect")
    states = [node.format_status("ready", "banned_peer_count", "local_error")[:100] for node in nodes]
    return Verdict(not any(node.has_status(ready=True) for node in nodes), "; ".join(states))


if __name__ == "__main__":
    run_check(check_fork_after_handover)
