"""An archive's node restarts on the files that it has accepted, and restores damaged certificates from them (P19, P59).

The last file repeats older blocks, and lacks one scheduled certificate that the first file has. The first node restarts
after damage to its copy of that certificate. The second has no damage, and its missing certificate is a checkpoint's.
With CISTERN_CONTROL=1 the last file has every certificate.
"""

from pathlib import Path

from harness import (
    Chain,
    CommandResult,
    Node,
    Verdict,
    find_content,
    flip_bit,
    require_condition,
    run_check,
    wait_until,
)
from operator_support import IS_CONTROL, run_subcommand

BLOCK_COUNT, REPEATED_HEIGHTS = 1400, range(200, 400)
DAMAGED_HEIGHT, CHECKPOINT_HEIGHT = 300, 256
START_TIMEOUT_S = 30


def restart_archive(chain: Chain, stripped_height: int) -> str | None:
    """Returns the reason why the restarted node does not serve the chain, if there is one."""
    records = [chain.encode_records([height]) for height in REPEATED_HEIGHTS]
    block = chain.blocks[stripped_height]
    if not IS_CONTROL:
        records[REPEATED_HEIGHTS.index(stripped_height)] = block.header + bytes(2) + chain.get_body(stripped_height)
    Path("1.blocks").write_bytes(b"".join(records))
    options = ("--archive", "0.blocks", "--archive", "1.blocks")
    node = Node(chain.genesis_path).start_process(*options).require_status(header_height=BLOCK_COUNT - 1)
    node.stop_process()
    if stripped_height == DAMAGED_HEIGHT:
        location = find_content(node.data_directory / "headers", block.certificate[-64:])
        require_condition(location, f"no file has the certificate of height {stripped_height}")
        assert location
        flip_bit(*location)
        run_subcommand(node, "verify", "--drop-damaged")
    node.start_process(*options)

    def is_served() -> bool:
        response = node.send_request("GET", f"/v1/blocks?from=0&until={BLOCK_COUNT - 1}")
        return response.body == chain.encode_records(chain.heights)

    wait_until(lambda: not node.is_running() or is_served(), START_TIMEOUT_S)
    return None if is_served() else str(CommandResult(node.process.poll(), node.read_log()))


def check_restarts() -> Verdict:
    chain = Chain(body_bytes=8000, epoch_bytes=5 << 20).generate_history(BLOCK_COUNT)
    chain.write_records(Path("0.blocks"), chain.heights)
    errors = {height: restart_archive(chain, height) for height in (DAMAGED_HEIGHT, CHECKPOINT_HEIGHT)}
    return Verdict(not any(errors.values()), f"errors by stripped height: {errors}")


if __name__ == "__main__":
    run_check(check_restarts)
