"""An output has the certificates of two paused seeds, although the third seed's host connects under a second key.

The set-up is that of steered_draw_omits_certificates.py. The record of the second key names the third seed's address.
With CISTERN_CONTROL=1 it names another port of that host.
"""

import asyncio
import signal
import socket
import threading
from pathlib import Path

from durability_support import IS_CONTROL
from harness import Chain, Node, Verdict, count_missing_certificates, omit_schedules, run_check, use_tmpfs
from liar_support import remove_optional_certificates, sign_record
from mock_peer import MockPeer, encode_varints, start_task
from steered_draw_omits_certificates import BLOCK_COUNT, HOLDER_COUNT, PAUSE_S, start_loaded_network

DENIER_COUNT = 20


class AdvertisingPeer(MockPeer):
    """An inbound connection whose record names `address`."""

    def __init__(self, address: str) -> None:
        super().__init__(address.partition(":")[0])
        self.address = address

    def encode_hello_suffix(self) -> bytes:
        record = sign_record(self.signing_key, self.address, 0)
        return encode_varints(0, 1) + record + b"\0" + socket.inet_aton(self.node_ip) + b"\0\0"

    async def retry_connection(self, node_address: str) -> None:
        while not self.is_open:
            try:
                await self.connect(node_address)
            except ConnectionRefusedError:
                await asyncio.sleep(0.005)


@use_tmpfs()
def check_seed_keys_outvote_paused_seeds() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=1024).generate_history(BLOCK_COUNT)
    holders = start_loaded_network(chain, HOLDER_COUNT)
    seed = start_loaded_network(remove_optional_certificates(chain), DENIER_COUNT)[0]
    for holder in holders[:2]:
        holder.process.send_signal(signal.SIGSTOP)
        threading.Timer(PAUSE_S, holder.process.send_signal, [signal.SIGCONT]).start()

    newcomer = Node(chain.genesis_path, [node.listen_address for node in (seed, *holders[:2])])
    peer = AdvertisingPeer(f"{seed.api_host}:7409" if IS_CONTROL else seed.listen_address)
    connection = start_task(peer.retry_connection(newcomer.listen_address))
    output_path = Path("output.blocks")
    result = newcomer.run_rebuild("--output", output_path, timeout_s=60)
    connection.result(1)
    comparison = chain.compare_file(output_path)
    missing_count = count_missing_certificates(chain, output_path.read_bytes())
    return Verdict(
        result.exit_code == 0 and comparison.is_complete(BLOCK_COUNT) and missing_count == 0,
        f"rebuild: {result}, {comparison}, {missing_count} certificates are missing",
    )


if __name__ == "__main__":
    omit_schedules()
    run_check(check_seed_keys_outvote_paused_seeds)
