"""A read returns a certificate that was posted 15 s earlier to the node's only peer, which has fewer certificates.

The holder's download limit keeps it from fetching the others. An earlier read has fetched its index.
With CISTERN_CONTROL=1, the certificate is posted before that read.
"""

import time

from durability_support import IS_CONTROL
from harness import Verdict, require_condition, run_check, use_tmpfs
from lower_minority_omitted import OTHER_HEIGHTS, READ_HEIGHT, generate_chain, start_holder

# Longer than the 10 s between two announcements to a peer that has not subscribed.
ANNOUNCEMENT_TIME_S = 15


@use_tmpfs()
def check_lower_weight_not_announced(*, has_new_block: bool = False) -> Verdict:
    chain, posted_heights = generate_chain(), range(READ_HEIGHT, READ_HEIGHT + 1)
    new_block = chain.blocks.pop() if has_new_block else None
    holder = start_holder(chain, posted_heights if IS_CONTROL else range(0), "--download-limit", "64kbit/s")
    reader = start_holder(chain, OTHER_HEIGHTS)
    reader.stop_process()
    chain.has_schedule = True
    reader.seed_addresses = [holder.listen_address]
    reader.start_process().require_status(connected_peer_count=1)
    response = reader.send_request("GET", f"/v1/blocks/{READ_HEIGHT + 1}", timeout_s=60)
    require_condition(response.status_code == 503, f"the first read returned {response}")

    if new_block:
        chain.blocks.append(new_block)
        records = chain.encode_sparse_records(chain.heights[READ_HEIGHT:], posted_heights)
        response = holder.send_request("POST", "/v1/blocks", records)
        require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    else:
        holder.load_blocks(chain, posted_heights)
    time.sleep(ANNOUNCEMENT_TIME_S)
    reader.require_status(0, connected_peer_count=1)
    response = reader.send_request("GET", f"/v1/blocks/{READ_HEIGHT}", timeout_s=60)
    certified_heights = chain.list_certified_heights(response.body) if response.status_code == 200 else []
    return Verdict(
        certified_heights == [READ_HEIGHT],
        f"status_code={response.status_code}, {certified_heights=}; "
        f"holder: {holder.format_status('ready', 'raw_certificate_count')}",
    )


if __name__ == "__main__":
    run_check(check_lower_weight_not_announced)
