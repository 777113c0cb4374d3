"""On a wholly certified chain, a damaged count does not end the loss of a truncated certificate file early.

The file is damaged before the upgrade, and the ledger then posts batches from `next_height`.
Requires the binary directory of 43f87ef in CISTERN_PREVIOUS_BINARIES. With CISTERN_CONTROL=1, the count stays intact.
"""

from certificate_liars import PAYLOAD_OFFSET
from fault_support import IS_CONTROL, get_previous_binary_path, parse_next_height
from harness import Chain, CustomCommandNode, Verdict, count_missing_certificates, require_condition, run_check

BLOCK_COUNT = 800
BATCH_BLOCK_COUNT = 100
TRUNCATED_BYTES = 20_000
# Changes the count from 255 to 191.
COUNT_BIT_MASK = 0x40


def check_damaged_count() -> Verdict:
    chain = Chain(block_interval_ms=600_000, body_bytes=512).generate_history(BLOCK_COUNT)
    node = CustomCommandNode(chain.genesis_path).set_base_command(get_previous_binary_path())
    node.start_process().require_status().load_blocks(chain, chain.heights).stop_process()
    path = node.data_directory / "headers/0000000001.certificates"
    content = bytearray(path.read_bytes()[:TRUNCATED_BYTES])
    if not IS_CONTROL:
        content[PAYLOAD_OFFSET] ^= COUNT_BIT_MASK
    path.write_bytes(content)

    node.set_base_command().start_process().require_status()
    next_heights = [parse_next_height(node.post_blocks(chain, chain.heights[-1:]))]
    while (height := next_heights[-1]) != BLOCK_COUNT:
        require_condition(height is not None and len(next_heights) < 10, f"the POSTs returned {next_heights=}")
        next_heights.append(parse_next_height(node.post_blocks(chain, chain.heights[height:][:BATCH_BLOCK_COUNT])))
    records = node.send_request("GET", "/v1/blocks?from=0").body
    missing_count = count_missing_certificates(chain, records)
    return Verdict(
        records == chain.encode_records(chain.heights),
        f"{next_heights=}, {missing_count=}, {node.format_status('local_error')}",
    )


if __name__ == "__main__":
    run_check(check_damaged_count)
