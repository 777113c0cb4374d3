"""With three keys, one signer may be down (P57), and a signer command has 30 s (P58).

Keys 0 and 1 have signed an archive. Key 1 is then down, key 0 is a command of the fed node that takes
`SIGNATURE_TIME_S`, and key 2 runs on a follower. When the next epoch is sealed, key 2 signs it first. The follower must
stay within 20 blocks of the tip. The control's follower has no key.
"""

import sys
import time
from pathlib import Path

from harness import Chain, Node, Verdict, require_condition, run_long_check, use_tmpfs
from mock_peer import start_block_producer
from volunteer_support import IS_CONTROL, generate_key, write_genesis

EPOCH_COUNT = 2
BLOCKS_PER_EPOCH = 256
UNSEALED_BLOCK_COUNT = 200
MAX_LAG = 20
SIGNATURE_TIME_S = 10
OBSERVATION_TIME_S = 50
SIGNER_SOURCE = f"""
import sys, time
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
time.sleep({SIGNATURE_TIME_S})
print(Ed25519PrivateKey.from_private_bytes(bytes.fromhex(open("0.key").read())).sign(sys.stdin.buffer.read()).hex())
"""


@use_tmpfs()
def check_follower() -> Verdict:
    chain = Chain(block_interval_ms=500, body_bytes=1 << 17, epoch_bytes=BLOCKS_PER_EPOCH << 17)
    chain.generate_history(BLOCKS_PER_EPOCH * EPOCH_COUNT + UNSEALED_BLOCK_COUNT)
    genesis_path = write_genesis(chain, "keys.toml", [generate_key(f"{index}.key") for index in range(3)])
    archive = ("--archive", chain.write_records(Path("archive.blocks"), chain.heights))
    seed = Node(genesis_path).start_process("--manifest-key", "0.key", "--manifest-key", "1.key", *archive)
    seed.require_status(manifest_epoch_count=EPOCH_COUNT).stop_process()
    Path("signer.py").write_text(SIGNER_SOURCE)
    seed.start_process("--signer-command", f"{sys.executable} signer.py", *archive).require_status()
    start_block_producer(chain, seed)
    follower = Node(genesis_path, [seed.listen_address])
    follower.start_process(*(() if IS_CONTROL else ("--manifest-key", "2.key")))
    follower.require_status(ready=True, manifest_epoch_count=EPOCH_COUNT, sealed_epoch_count=EPOCH_COUNT)
    seed.require_status(40, sealed_epoch_count=EPOCH_COUNT + 1)

    lags, unready_count = [], 0
    for _ in range(OBSERVATION_TIME_S):
        time.sleep(1)
        tip_height, status = seed.get_status()["held_height"], follower.get_status()
        require_condition(status, "the follower has no status")
        lags.append(tip_height - status["held_height"])
        unready_count += not status["ready"]
    return Verdict(max(lags) <= MAX_LAG and not unready_count, f"{unready_count=}, {lags=}")


if __name__ == "__main__":
    run_long_check(check_follower)
