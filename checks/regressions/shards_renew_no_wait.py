"""A stream omits no certificate while connected holders keep supplying its shards.

Certificates are coded while some nodes are stopped. After a loss of 40% of the holders, the stopped nodes return on
slow links, and are then most of the witnesses. With CISTERN_CONTROL=1 so few return that the holders stay the majority.
"""

import time
from pathlib import Path

from durability_support import (
    IS_CONTROL,
    ValidatorChain,
    log_progress,
    require_nodes,
    start_nodes,
    write_archive,
)
from harness import (
    Node,
    Verdict,
    count_missing_certificates,
    import_distinct_slices,
    require_condition,
    run_long_check,
    use_tmpfs,
    wait_until,
)

HOLDER_COUNT = 128
SURVIVOR_COUNT = 77
RETURNING_COUNT = 40 if IS_CONTROL else 150
BLOCK_COUNT = 1300
CODED_CERTIFICATE_COUNT = 5 * 255
NODE_ARGUMENTS = ("--min-saved-slices", 120)


@use_tmpfs()
def check_shards_renew_no_wait(download_limit: str = "1Mbit/s", timeout_s: int = 100) -> Verdict:
    chain = ValidatorChain(
        validator_count=20, signature_count=20, block_interval_ms=600_000, body_bytes=4096, epoch_bytes=5 << 20
    ).generate_history(BLOCK_COUNT)
    # With a schedule, the records without a certificate are refused.
    chain.has_schedule = False
    holders = [Node(chain.genesis_path) for _ in range(HOLDER_COUNT)]
    import_distinct_slices(holders, chain.write_records(Path("archive.blocks"), chain.heights))
    sparse_records = chain.encode_sparse_records(chain.heights, range(1280, BLOCK_COUNT))
    archive_path = write_archive(sparse_records)
    returning_nodes = [
        Node(chain.genesis_path).import_archive(archive_path, HOLDER_COUNT + index) for index in range(RETURNING_COUNT)
    ]
    reader = Node(chain.genesis_path).start_process().require_status()
    response = reader.send_request("POST", "/v1/blocks", sparse_records)
    require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    reader.stop_process()

    chain.has_schedule = True
    seed_addresses = [node.listen_address for node in holders[:3]]
    start_nodes(holders, seed_addresses, *NODE_ARGUMENTS)
    require_nodes(holders, 200, coded_certificate_count=CODED_CERTIFICATE_COUNT)
    while len(holders) > SURVIVOR_COUNT:
        holders.pop().delete_data()
    start_nodes(returning_nodes, seed_addresses, *NODE_ARGUMENTS, "--download-limit", "100kbit/s")
    time.sleep(10)
    start_nodes([reader], seed_addresses, "--min-saved-slices", 400, "--download-limit", download_limit)
    peer_count = (SURVIVOR_COUNT + RETURNING_COUNT) * 0.95
    wait_until(lambda: reader.get_status().get("connected_peer_count", 0) >= peer_count, 20)
    field_names = ("connected_peer_count", "raw_certificate_count", "coded_certificate_count")
    log_progress("before the stream:", reader.format_status(*field_names))
    response = reader.send_request("GET", f"/v1/blocks?from=0&until={BLOCK_COUNT - 1}", timeout_s=timeout_s)
    log_progress("after the stream:", reader.format_status(*field_names))
    missing_count = count_missing_certificates(chain, response.body)
    wait_until(lambda: reader.has_status(coded_certificate_count=CODED_CERTIFICATE_COUNT), 30)
    return Verdict(
        missing_count == 0,
        f"stream: status_code={response.status_code}, error={response.error!r}, {missing_count} of "
        f"{CODED_CERTIFICATE_COUNT} coded certificates are missing; later {reader.format_status(*field_names)}",
    )


if __name__ == "__main__":
    run_long_check(check_shards_renew_no_wait, 600)
