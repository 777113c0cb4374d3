"""Proof requests whose clients have left must not stop a node's other reads, or its exit.

The node follows a rotating chain with 500 handovers of 100 validators. Trigger: 100 concurrent proof requests, each of
which gives up after 30 s. Control: the same requests for the block instead of its proof.
Afterwards the source gets one late certificate and a block without one, and the node must deliver that block.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from client_support import IS_CONTROL, VariableChain, create_validator_keys
from harness import Node, Verdict, omit_schedules, require_condition, run_long_check

HANDOVER_COUNT = 500
VALIDATOR_COUNT = 100
REQUEST_COUNT = 100
BODY_BYTES = 16_000


def check_abandoned_proofs() -> Verdict:
    # A schedule would either refuse the POST without the late certificate, or not keep that certificate.
    omit_schedules()
    chain = VariableChain(
        ledger="rotating", block_interval_ms=60_000, max_block_bytes=BODY_BYTES, validator_count=VALIDATOR_COUNT
    )
    start_time_ms = chain.compute_start_time_ms(HANDOVER_COUNT + 4)
    for generation in range(1, HANDOVER_COUNT + 1):
        next_keys = [*chain.validator_keys[1:], *create_validator_keys(generation, 1)]
        chain.append_block(BODY_BYTES, start_time_ms, next_keys=next_keys)
    for is_certified in (False, False, False, True):
        chain.append_block(BODY_BYTES, is_certified=is_certified)
    source = Node(chain.genesis_path).start_process().require_status()
    chain.post_records(source, chain.heights)
    node = Node(chain.genesis_path, [source.listen_address]).start_process()
    node.require_status(120, held_height=chain.heights[-1])

    path = f"/v1/blocks/{HANDOVER_COUNT - 1}{'' if IS_CONTROL else '/proof'}"
    with ThreadPoolExecutor(REQUEST_COUNT) as executor:
        list(executor.map(lambda _: node.send_request("GET", path, timeout_s=30), range(REQUEST_COUNT)))
    late_block = chain.blocks[HANDOVER_COUNT]
    late_block.certificate = chain.sign_block(late_block)
    chain.post_records(source, range(HANDOVER_COUNT, HANDOVER_COUNT + 1))
    time.sleep(2)
    start_time = time.monotonic()
    response = node.send_request("GET", f"/v1/blocks/{HANDOVER_COUNT}", timeout_s=45)
    read_time_s = time.monotonic() - start_time
    require_condition(node.is_running(), "the node has exited")
    is_read = response.status_code == 200 and response.body == chain.encode_records([HANDOVER_COUNT])
    exit_code = node.stop_process(20)
    observation = f"status_code={response.status_code}, body_bytes={len(response.body)}, {is_read=}, {read_time_s=:.1f}"
    return Verdict(is_read and exit_code == 0, f"{observation}, exit code 20 s after SIGTERM: {exit_code}")


run_long_check(check_abandoned_proofs)
