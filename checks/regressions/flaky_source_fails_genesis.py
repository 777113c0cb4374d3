"""Promise: `cometbft genesis` writes a file for the source's chain (docs/cometbft.md, step 1).

The chain has 1,100 blocks. The source fails one request in 200, like a rate limiter or a load balancer with a
restarting backend; `export` and `feed` retry those. With CISTERN_CONTROL=1 no request fails.
"""

import itertools
import os

from connector_support import CometChain, Json, MockSource
from harness import Verdict, run_check

BLOCK_COUNT, FAILURE_INTERVAL, ATTEMPT_COUNT = 1100, 200, 5


class FlakySource(MockSource):
    request_indices = itertools.count(1)

    def answer_call(self, path: str) -> Json:
        if not os.environ.get("CISTERN_CONTROL") and next(self.request_indices) % FAILURE_INTERVAL == 0:
            return {"error": {"code": -32000, "message": "Server error", "data": "too many requests"}}
        return super().answer_call(path)


def check_genesis() -> Verdict:
    chain = CometChain(dict.fromkeys(range(4), 10), tip_index=BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block([bytes(100)])
    source = FlakySource(chain)
    results = [source.run_command("genesis") for _ in range(ATTEMPT_COUNT)]
    exit_codes = [result.exit_code for result in results]
    return Verdict(0 in exit_codes, f"{exit_codes=}, request_count={len(source.paths)}, last attempt: {results[-1]}")


run_check(check_genesis)
