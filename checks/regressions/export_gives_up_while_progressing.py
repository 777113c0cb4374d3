"""Promise: `cometbft export` writes the chain's history (docs/cometbft.md, step 2), and gives up only once its source
has failed for 120 s.

The source fails one request in 200, like a rate limiter, and is never down. The chain has small blocks, so a batch of
16 MiB takes thousands of requests. With CISTERN_CONTROL=1 no request fails.
"""

import itertools
import os
from pathlib import Path

from connector_support import CometChain, Json, MockSource
from harness import Verdict, run_long_check

from blackbox.cometbft.encoding import split_bodies

BLOCK_COUNT, FAILURE_INTERVAL, TIMEOUT_S = 7000, 200, 200


class FlakySource(MockSource):
    request_indices = itertools.count(1)

    def answer_call(self, path: str) -> Json:
        if next(self.request_indices) % FAILURE_INTERVAL == 0 and not os.environ.get("CISTERN_CONTROL"):
            return {"error": {"code": -32000, "message": "Server error", "data": "too many requests"}}
        return super().answer_call(path)


def check_export() -> Verdict:
    chain, output_path = CometChain(dict.fromkeys(range(4), 10), tip_index=BLOCK_COUNT), Path("history.blocks")
    for _ in range(BLOCK_COUNT):
        chain.append_block([b"key=value"])
    result = FlakySource(chain).run_command("export", output_path=output_path, timeout_s=TIMEOUT_S)
    exported_count = len(split_bodies(output_path.read_bytes()))
    return Verdict(result.exit_code == 0 and exported_count == BLOCK_COUNT, f"{exported_count=}, {result}")


run_long_check(check_export)
