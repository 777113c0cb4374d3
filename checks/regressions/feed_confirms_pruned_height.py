"""Promise: `cometbft feed --until-height` exits 0 only once the node has confirmed that height (docs/cli.md).

The node has lost its raw blocks and kept its headers, so `feed` posts the blocks again. After the first batch, the
source prunes beyond `--until-height`. `feed` may fail, but must not report that height as confirmed. With
CISTERN_CONTROL=1 the source prunes nothing.
"""

import os
import random
import urllib.parse

from connector_support import CometChain, Json, MockSource, start_fed_node
from harness import Verdict, list_files, require_condition, run_check

BLOCK_COUNT, BLOCK_BYTES, PRUNING_HEIGHT, UNTIL_HEIGHT, LOWEST_HEIGHT = 60, 1_000_000, 30, 40, 50


class PruningSource(MockSource):
    should_prune = False

    def answer_call(self, path: str) -> Json:
        if self.should_prune and urllib.parse.urlsplit(path).query == f"height={PRUNING_HEIGHT}":
            self.lowest_height = LOWEST_HEIGHT
        return super().answer_call(path)


def check_feed() -> Verdict:
    chain = CometChain(dict.fromkeys(range(4), 10), tip_index=BLOCK_COUNT)
    for _ in range(BLOCK_COUNT):
        chain.append_block([random.randbytes(BLOCK_BYTES)])
    source = PruningSource(chain)
    node = start_fed_node(source)
    require_condition(node.stop_process() == 0, "the node did not stop")
    for path in list_files(node.data_directory / "raw"):
        path.unlink()
    node.start_process().require_status(header_height=BLOCK_COUNT, held_height=None)

    source.should_prune = not os.environ.get("CISTERN_CONTROL")
    result = source.run_command("feed", "--api", node.api_address, "--until-height", UNTIL_HEIGHT)
    held_height = node.get_status()["held_height"] or 0
    return Verdict(result.exit_code != 0 or held_height >= UNTIL_HEIGHT, f"{held_height=}, feed: {result}")


run_check(check_feed)
