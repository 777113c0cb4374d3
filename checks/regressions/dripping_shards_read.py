"""One peer that drips its response to a survey does not make blocks with coded certificates unavailable.

All links have a round trip of 200 ms. The peer has no data. It first answers one request for certificates slowly, which
raises its estimated service time. It then drips its shards, and so stays on time. With CISTERN_CONTROL=1 it omits the
first step.
"""

import asyncio
import io
import time
from pathlib import Path

from durability_support import start_nodes, summarize_statuses, wait_for_nodes
from harness import (
    Chain,
    Node,
    Verdict,
    import_distinct_slices,
    require_condition,
    run_long_check,
    use_tmpfs,
    wait_until,
)
from mock_peer import (
    CERTIFICATE_INDEX,
    CERTIFICATE_SHARDS,
    CERTIFICATES,
    IS_CONTROL,
    Announcement,
    MockPeer,
    Parser,
    encode_bytes,
    encode_varints,
    retain_task,
    start_distant_nodes,
    start_task,
)

NODE_COUNT = 130
SURVIVOR_COUNT = 105
NODE_ARGUMENTS = ("--min-saved-slices", 120)
BLOCK_COUNT = 3100
READ_HEIGHTS = range(2048)
MAX_UNPRUNED_BYTES = 256 << 10
SLOW_RESPONSE_S = 60
DRIP_INTERVAL_S = 0.01


class ShardDripper(MockPeer):
    is_claiming = not IS_CONTROL
    is_dripping = False
    survey_count = 0

    def handle_announcement(self) -> None:
        self.send_control(Announcement(self.node_announcement.tip, certificate_weight=self.is_claiming << 40).encode())

    def handle_request(self, request_id: int, kind: int, parser: Parser) -> None:
        if self.is_dripping:
            self.send_refusal(request_id)
        elif kind == CERTIFICATE_INDEX:
            claims = encode_varints(0, False, False) * (BLOCK_COUNT // 256) + encode_varints(255 << 20, True, False)
            self.send_data(request_id, claims)
        elif kind == CERTIFICATES and self.is_claiming:
            # The node ignores an entry of another interval.
            payload = encode_varints(0) + encode_bytes(bytes(4096))
            self.start_response(request_id, payload, 1, SLOW_RESPONSE_S / len(payload))
            self.is_claiming = False
            self.handle_announcement()
        elif kind == CERTIFICATE_SHARDS and not self.is_claiming:
            self.survey_count += 1
            self.start_response(request_id, bytes(200_000), 20_000, DRIP_INTERVAL_S)
        else:
            self.send_refusal(request_id)

    def start_response(self, request_id: int, payload: bytes, prompt_bytes: int, interval_s: float) -> None:
        async def send_parts() -> None:
            self.send_data_start(request_id, len(payload))
            self.send_data_part(payload[:prompt_bytes])
            start_time = time.monotonic()
            for offset in range(prompt_bytes, len(payload)):
                if (delay_s := start_time + (offset - prompt_bytes) * interval_s - time.monotonic()) > 0:
                    await asyncio.sleep(delay_s)
                self.send_data_part(payload[offset : offset + 1])
            self.is_dripping = False

        self.is_dripping = True
        retain_task(asyncio.create_task(send_parts()))


@use_tmpfs()
def check_dripping_shards_read() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=2048, epoch_bytes=6 << 20).generate_history(BLOCK_COUNT - 2)
    # Without a schedule, the node asks the peer for the certificate that this block lacks.
    chain.has_schedule = False
    chain.append_block(is_certified=False)
    chain.append_block()
    nodes = [Node(chain.genesis_path) for _ in range(NODE_COUNT)]
    import_distinct_slices(nodes, chain.write_records(Path("archive.blocks"), chain.heights))
    start_nodes(nodes, [node.listen_address for node in nodes[:3]], *NODE_ARGUMENTS)
    has_pruned = wait_for_nodes(nodes, lambda status: status["unsaved_certificate_bytes"] <= MAX_UNPRUNED_BYTES, 150)
    require_condition(has_pruned, f"{summarize_statuses(nodes, 'unsaved_certificate_bytes')}")
    # The restart empties the caches of decoded certificates.
    # The new port voids the stored addresses, which have no delay.
    for node in nodes:
        node.kill_process()
        node.listen_address = f"{node.api_host}:7412"
    start_distant_nodes(nodes[:SURVIVOR_COUNT], 0.2, *NODE_ARGUMENTS)
    node = nodes[SURVIVOR_COUNT - 1].require_status(ready=True)
    time.sleep(SLOW_RESPONSE_S if IS_CONTROL else 10)

    liar = ShardDripper("127.66.0.1")
    start_task(liar.connect(node.listen_address)).result(30)
    has_responded = wait_until(lambda: not liar.is_claiming and not liar.is_dripping, 2 * SLOW_RESPONSE_S)
    require_condition(has_responded and liar.is_open, f"{liar.is_claiming=}, {liar.survey_count=}, {liar.is_open=}")
    time.sleep(1)
    start_time = time.monotonic()
    response = node.send_request("GET", f"/v1/blocks?from=0&until={READ_HEIGHTS[-1]}", timeout_s=70)
    comparison = chain.compare_stream(io.BytesIO(response.body))
    return Verdict(
        not response.error and comparison.is_complete(len(READ_HEIGHTS)),
        f"with {SURVIVOR_COUNT} holders up, the stream ended after {time.monotonic() - start_time:.0f} s: "
        f"status_code={response.status_code}, error={response.error!r}, {comparison}; {liar.survey_count=}",
    )


if __name__ == "__main__":
    run_long_check(check_dripping_shards_read, 480)
