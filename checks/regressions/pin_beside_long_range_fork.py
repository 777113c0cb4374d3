"""A newcomer with a pin in its genesis file rebuilds that branch, although two of three seeds hold a long-range fork.

With CISTERN_CONTROL=1, the genesis file has no pin, and all seeds hold the true chain.
"""

import hashlib
import struct
import time
from pathlib import Path

from fork_after_one_handover import BLOCK_INTERVAL_MS, derive_keys, encode_public_keys
from harness import Node, Verdict, hash_file, run_long_check
from operator_support import IS_CONTROL, run_subcommand
from rotating_support import RotatingNetwork

BLOCK_COUNT = 256 * 40 + 1
FORK_HEIGHT, HANDOVER_HEIGHT, PIN_HEIGHT = 50, 100, BLOCK_COUNT - 100
BODY_BYTES = 64


def write_branch(network: RotatingNetwork, name: str) -> str:
    """Writes the file `name`, and returns the id at `PIN_HEIGHT`. Only checkpoints and the handover are certified."""
    keys, ids = derive_keys("genesis"), [network.chain_id]
    first_timestamp_ms = network.first_timestamp_ms - (BLOCK_COUNT - 100) * BLOCK_INTERVAL_MS
    with Path(name).open("wb") as file:
        for height in range(BLOCK_COUNT):
            body = (name if height >= FORK_HEIGHT else "").encode().ljust(BODY_BYTES)
            next_keys = derive_keys(name) if height == HANDOVER_HEIGHT else []
            header = (
                ids[-1]
                + struct.pack(">Q", height)
                + hashlib.sha256(body).digest()
                + struct.pack(">QIB", first_timestamp_ms + height * BLOCK_INTERVAL_MS, BODY_BYTES, len(next_keys))
                + b"".join(encode_public_keys(next_keys))
            )
            ids.append(hashlib.sha256(header).digest())
            message = b"cistern/block/v1" + network.chain_id + ids[-1]
            signing_keys = keys[:3] if next_keys or height % 256 == 0 else []
            entries = [struct.pack("<H", index) + key.sign(message) for index, key in enumerate(signing_keys)]
            file.write(header + struct.pack("<H", len(entries)) + b"".join(entries) + body)
            keys = next_keys or keys
    return ids[PIN_HEIGHT + 1].hex()


def check_pinned_newcomer() -> Verdict:
    # The seeds meet each other, and must not halt.
    network = RotatingNetwork(trusting_period_s=600)
    network.genesis_path.write_text(network.genesis_path.read_text() + "[certificates]\ninterval = 256\n")
    pinned_id, _ = (write_branch(network, name) for name in ("true", "forged"))
    names = ("true",) * 3 if IS_CONTROL else ("forged", "forged", "true")
    seeds = [Node(network.genesis_path).import_archive(Path(name), index) for index, name in enumerate(names)]
    addresses = [seed.start_process().require_status().listen_address for seed in seeds]
    genesis_path, pin_line = Path("pinned.toml"), "" if IS_CONTROL else f'pin = "{PIN_HEIGHT}:{pinned_id}"\n'
    genesis_path.write_text(pin_line + network.genesis_path.read_text())

    newcomer, start_time = Node(genesis_path), time.monotonic()
    peers = [f"--peer={address}" for address in addresses]
    result = run_subcommand(newcomer, "rebuild", *peers, "--output", "output", "--timeout-s", 120)
    duration_s, is_true_chain = time.monotonic() - start_time, hash_file(Path("output")) == hash_file(Path("true"))
    return Verdict(result.exit_code == 0 and is_true_chain, f"{is_true_chain=}, {duration_s=:.2f}, {result}")


if __name__ == "__main__":
    run_long_check(check_pinned_newcomer)
