"""P118 and P28: after a fork, "the new nodes fetch the blocks below the fork from the old ones" (docs/recovering.md),
and only a proven lie causes a ban.

The validators handed over once, long before the fork. The old node has the only copy of the common blocks, and runs
again after `clear-fork`. The ledger posts the kept branch to a new, pinned directory. With CISTERN_CONTROL=1 the
validators never changed.
"""

import copy
from pathlib import Path

from connector_support import StandardChain
from harness import Node, Verdict, require_condition, run_check, run_tool, wait_for_exit, wait_until
from maintenance_support import IS_CONTROL

HANDOVER_HEIGHT, FORK_HEIGHT, PIN_HEIGHT, BLOCK_COUNT = 10, 590, 600, 610


def check_common_history() -> Verdict:
    chain = StandardChain(range(4), tip_height=BLOCK_COUNT, interval_ms=60_000)
    for height in range(BLOCK_COUNT):
        chain.append_block(b"payment %d" % height, range(4, 8) if height == HANDOVER_HEIGHT and not IS_CONTROL else ())
    abandoned_chain = copy.copy(chain)
    abandoned_chain.blocks = chain.blocks[:FORK_HEIGHT]
    while len(abandoned_chain.blocks) < BLOCK_COUNT:
        abandoned_chain.append_block(b"abandoned payment")
    genesis_path, pinned_path = Path("genesis.toml"), Path("pinned.toml")
    genesis_path.write_text(f"{chain.genesis_text}certificates.interval = 1\n")
    pinned_path.write_text(
        f'{genesis_path.read_text()}pin = "{PIN_HEIGHT}:{chain.blocks[PIN_HEIGHT].block_id.hex()}"\n'
    )
    kept_records = chain.encode_records(range(FORK_HEIGHT, BLOCK_COUNT))

    old_node = Node(genesis_path).start_process().require_status()
    response = old_node.send_request("POST", "/v1/blocks", abandoned_chain.encode_records(range(BLOCK_COUNT)))
    require_condition(response.status_code == 200, f"POST of the abandoned branch: {response}")
    old_node.send_request("POST", "/v1/blocks", kept_records)
    require_condition(wait_for_exit(old_node.process, 20) == 1, "the fork did not halt the old node")
    run_tool(*old_node.build_command("clear-fork"))
    old_node.start_process().require_status()

    node = Node(pinned_path, [old_node.listen_address]).start_process().require_status()
    wait_until(lambda: node.send_request("POST", "/v1/blocks", kept_records).status_code == 200, 20)
    is_complete = wait_until(lambda: node.has_status(held_height=BLOCK_COUNT - 1, banned_peer_count=0), 20)
    return Verdict(is_complete, node.format_status("held_height", "anchor_height", "banned_peer_count"))


run_check(check_common_history)
