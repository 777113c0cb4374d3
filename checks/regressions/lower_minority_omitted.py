"""A read returns a certificate that only one of 31 peers holds, although that peer has fewer certificates in total.

The holder's download limit keeps it from fetching the others. With CISTERN_CONTROL=1, there are only three other peers.
"""

import time

from durability_support import IS_CONTROL, ValidatorChain, require_nodes
from harness import Node, Verdict, require_condition, run_check, use_tmpfs

DENIER_COUNT = 3 if IS_CONTROL else 30
BLOCK_COUNT = 260
READ_HEIGHT = 9
OTHER_HEIGHTS = range(100, 250)


def generate_chain() -> ValidatorChain:
    chain = ValidatorChain(validator_count=40, signature_count=40, block_interval_ms=600_000, body_bytes=100)
    chain.has_schedule = False
    return chain.generate_history(BLOCK_COUNT)


def start_holder(chain: ValidatorChain, certified_heights: range, *arguments: str) -> Node:
    node = Node(chain.genesis_path).start_process(*arguments).require_status()
    response = node.send_request("POST", "/v1/blocks", chain.encode_sparse_records(chain.heights, certified_heights))
    require_condition(response.status_code == 200, f"POST /v1/blocks returned {response}")
    return node


@use_tmpfs()
def check_lower_minority() -> Verdict:
    chain = generate_chain()
    reader, *peers = [start_holder(chain, OTHER_HEIGHTS) for _ in range(DENIER_COUNT + 1)]
    peers.append(start_holder(chain, range(READ_HEIGHT, READ_HEIGHT + 1), "--download-limit", "64kbit/s"))
    reader.stop_process()
    chain.has_schedule = True
    reader.seed_addresses = [node.listen_address for node in peers]
    reader.start_process()
    require_nodes([reader], 30, connected_peer_count=len(peers))
    time.sleep(1)
    response = reader.send_request("GET", f"/v1/blocks/{READ_HEIGHT}", timeout_s=60)
    certified_heights = chain.list_certified_heights(response.body) if response.status_code == 200 else []
    return Verdict(certified_heights == [READ_HEIGHT], f"status_code={response.status_code}, {certified_heights=}")


if __name__ == "__main__":
    run_check(check_lower_minority)
