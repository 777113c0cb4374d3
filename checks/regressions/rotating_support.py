"""Branches of the rotating ledger, and nodes that hold them."""

import hashlib
import json
import struct
from collections.abc import Mapping, Sequence
from pathlib import Path

from blake3 import blake3
from fork_after_one_handover import BLOCK_INTERVAL_MS, BODY_BYTES, NETWORK, derive_keys, encode_public_keys
from harness import Node, get_unix_time_ms, require_condition, run_tool, wait_for_exit

BLOCK_COUNT = 100


class RotatingNetwork:
    """Writes its genesis file. Height `BLOCK_COUNT - 1` of each branch has the current time."""

    def __init__(self, trusting_period_s: int | None = None) -> None:
        public_keys = encode_public_keys(derive_keys("genesis"))
        self.chain_id = blake3(
            b"cistern/rotating-chain/v1"
            + struct.pack("<I", len(NETWORK))
            + NETWORK.encode()
            + struct.pack("<QIH", BLOCK_INTERVAL_MS, BODY_BYTES, len(public_keys))
            + b"".join(public_keys)
        ).digest()
        self.genesis_path = Path("genesis.toml")
        self.genesis_path.write_text(
            f'network = "{NETWORK}"\nledger = "rotating"\nblock_interval_ms = {BLOCK_INTERVAL_MS}\n'
            f"max_block_bytes = {BODY_BYTES}\nvalidators = {json.dumps([key.hex() for key in public_keys])}\n"
            + ("" if trusting_period_s is None else f"trusting_period_s = {trusting_period_s}\n")
        )
        self.first_timestamp_ms = get_unix_time_ms() - (BLOCK_COUNT - 1) * BLOCK_INTERVAL_MS

    def encode_branch(self, name: str, fork_height: int, handovers: Mapping[int, str]) -> list[bytes]:
        """Returns one record for each height. `handovers` maps a height to the name of the next validator set."""
        keys, parent_id, records = derive_keys("genesis"), self.chain_id, []
        for height in range(BLOCK_COUNT):
            body = blake3(f"{name if height >= fork_height else 'common'}/{height}".encode()).digest(BODY_BYTES)
            next_keys = derive_keys(handovers[height]) if height in handovers else []
            header = (
                parent_id
                + struct.pack(">Q", height)
                + hashlib.sha256(body).digest()
                + struct.pack(">QIB", self.first_timestamp_ms + height * BLOCK_INTERVAL_MS, BODY_BYTES, len(next_keys))
                + b"".join(encode_public_keys(next_keys))
            )
            parent_id = hashlib.sha256(header).digest()
            message = b"cistern/block/v1" + self.chain_id + parent_id
            entries = [struct.pack("<H", index) + key.sign(message) for index, key in enumerate(keys[:3])]
            records.append(header + struct.pack("<H", len(entries)) + b"".join(entries) + body)
            keys = next_keys or keys
        return records

    def start_node(self, records: Sequence[bytes]) -> Node:
        node = Node(self.genesis_path).start_process().require_status()
        require_condition(post_records(node, records) == 200, "POST /v1/blocks did not return 200")
        return node

    def start_cleared_node(self, held_records: Sequence[bytes], abandoned_records: Sequence[bytes]) -> Node:
        """Starts a node that has halted on `abandoned_records`, and whose halt `clear-fork` has ended."""
        node = self.start_node(held_records)
        post_records(node, abandoned_records)
        require_condition(wait_for_exit(node.process, 30) == 1, "the first fork did not halt the node")
        run_tool(*node.build_command("clear-fork"))
        return node.start_process().require_status()


def post_records(node: Node, records: Sequence[bytes]) -> int | None:
    return node.send_request("POST", "/v1/blocks", b"".join(records)).status_code


def restart_with_seed(node: Node, seed: Node) -> None:
    node.stop_process()
    node.seed_addresses = [seed.listen_address]
    node.start_process()


def is_halted(node: Node) -> bool:
    return (node.data_directory / "fork-evidence").exists()
