"""One dripping peer among nine does not keep a seed node from reporting a missing block unavailable.

Eight honest peers dial the seed node. The liar dials it once and disconnects, so the node dials the liar, which offers
every block raw and drips each response. With CISTERN_CONTROL=1 the liar stays on its inbound connection.
"""

import asyncio
import time
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import Chain, Node, Verdict, require_condition, run_long_check, use_tmpfs
from liar_support import DialedPeer, send_dripping_response
from mock_peer import BODIES, IS_CONTROL, Announcement, Parser, retain_task, start_task

HONEST_NODE_COUNT = 8
BLOCK_COUNT = 97
READ_TIMEOUT_S = 240  # journal/readiness.md gives 60 s plus the timeout of one request.
LIAR_IP, LIAR_PORT = "127.66.0.1", 7410


class BodyDripper(DialedPeer):
    request_count = 0

    def __init__(self, signing_key: Ed25519PrivateKey, chain: Chain) -> None:
        super().__init__(f"{LIAR_IP}:{LIAR_PORT}", signing_key)
        self.chain = chain

    def handle_announcement(self) -> None:
        self.send_control(Announcement(self.node_announcement.tip, raw_heights=[(0, BLOCK_COUNT - 1)]).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if kind != BODIES:
            return self.send_refusal(request_id)
        BodyDripper.request_count += 1
        payload = bytes(len(range(parser.read_varint(), parser.read_varint())) * self.chain.body_bytes)
        retain_task(asyncio.create_task(send_dripping_response(self, request_id, payload)))

    def send_data_start(self, request_id: int, payload_bytes: int) -> None:
        # A connection carries one response at a time.
        if getattr(self, "is_sending", False):
            raise asyncio.CancelledError
        self.is_sending = True
        super().send_data_start(request_id, payload_bytes)


async def start_liar(chain: Chain, node: Node) -> None:
    signing_key = Ed25519PrivateKey.generate()
    server = await asyncio.start_server(
        lambda reader, writer: BodyDripper(signing_key, chain).serve_connection(reader, writer), LIAR_IP, LIAR_PORT
    )
    retain_task(asyncio.create_task(server.serve_forever()))
    peer = await BodyDripper(signing_key, chain).connect(node.listen_address)
    if not IS_CONTROL:
        peer.close()


@use_tmpfs()
def check_dialed_liar_delays_unavailable() -> Verdict:
    chain = Chain(epoch_bytes=6 << 20).generate_history(BLOCK_COUNT)
    archive_path = chain.write_records(Path("archive.blocks"), chain.heights)
    node = Node(chain.genesis_path).import_archive(archive_path, 0).start_process().require_status()
    for index in range(HONEST_NODE_COUNT):
        Node(chain.genesis_path, [node.listen_address]).import_archive(archive_path, index + 1).start_process()
    node.require_status(connected_peer_count=HONEST_NODE_COUNT)
    start_task(start_liar(chain, node)).result(30)
    time.sleep(1)
    node.require_status(40, connected_peer_count=HONEST_NODE_COUNT + 1)
    print("the read starts at", time.strftime("%X"), flush=True)
    start_time = time.monotonic()
    response = node.send_request("GET", "/v1/blocks/50", timeout_s=READ_TIMEOUT_S)
    require_condition(BodyDripper.request_count, f"the liar got no request; {response}")
    return Verdict(
        response.status_code == 503,
        f"status_code={response.status_code}, error={response.error} after {time.monotonic() - start_time:.0f} s; "
        f"{BodyDripper.request_count=}, {node.format_status('connected_peer_count', 'downloaded_bytes')}",
    )


if __name__ == "__main__":
    run_long_check(check_dialed_liar_delays_unavailable, 420)
