"""Beyond `--cometbft-rpc-limit` a call gets error -32000, and not a closed connection (P92).

400 clients call `header`, each with one connection at a time. With CISTERN_CONTROL=1 there are 300, which is below the
limit on connections.
"""

import collections
import http.client
from concurrent.futures import ThreadPoolExecutor

from connector_support import CometChain, MockSource, call_rpc, start_fed_node
from harness import Verdict, run_check
from volunteer_support import IS_CONTROL

CLIENT_COUNT, CALL_COUNT = 300 if IS_CONTROL else 400, 2000


def check_calls() -> Verdict:
    chain = CometChain(dict.fromkeys(range(4), 10))
    for _ in range(10):
        chain.append_block()
    node = start_fed_node(MockSource(chain))

    def send_call(_: int) -> str:
        try:
            reply = call_rpc(node, "/header?height=1")
        except (OSError, http.client.HTTPException) as error:
            return type(error).__name__
        return "result" if "result" in reply else str(reply["error"]["code"])

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        outcomes = collections.Counter(pool.map(send_call, range(CALL_COUNT)))
    return Verdict(outcomes.keys() <= {"result", "-32000"}, str(dict(outcomes)))


if __name__ == "__main__":
    run_check(check_calls)
