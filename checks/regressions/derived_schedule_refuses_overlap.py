"""P40, P86: `import` accepts overlapping streams under the table that `certificate-schedule` derives from them.

Two exports of one node overlap. The first ends at a tip whose certificate is outside the schedule, so the node has
dropped that certificate before the second. In the control, the first export ends at a scheduled certificate.
"""

from pathlib import Path

from fault_support import IS_CONTROL
from harness import Chain, Node, Verdict, get_binary_path, get_unix_time_ms, require_condition, run_check
from operator_support import run_command, run_subcommand

CERTIFICATE_INTERVAL = 10
FIRST_TIP_HEIGHT = 100 if IS_CONTROL else 105
SECOND_TIP_HEIGHT = 400


def export_blocks(node: Node, path: Path, from_height: int) -> str:
    response = node.send_request("GET", f"/v1/blocks?from={from_height}")
    require_condition(response.status_code == 200 and not response.error, f"the export failed: {response.error}")
    path.write_bytes(response.body)
    return str(path)


def check_derived_schedule() -> Verdict:
    chain = Chain(body_bytes=2000)
    first_timestamp_ms = get_unix_time_ms() - SECOND_TIP_HEIGHT * chain.block_interval_ms
    for height in range(SECOND_TIP_HEIGHT + 1):
        is_certified = height % CERTIFICATE_INTERVAL == 0 or height in (256, FIRST_TIP_HEIGHT)
        chain.append_block(first_timestamp_ms, is_certified=is_certified)
    base_text = chain.genesis_path.read_text()
    declared_path, derived_path = Path("declared.toml"), Path("derived.toml")
    declared_path.write_text(f"{base_text}[certificates]\ninterval = {CERTIFICATE_INTERVAL}\n")
    node = Node(declared_path).start_process().require_status().load_blocks(chain, range(FIRST_TIP_HEIGHT + 1))
    paths = [export_blocks(node, Path("0.blocks"), 0)]
    node.load_blocks(chain, chain.heights[FIRST_TIP_HEIGHT + 1 :])
    paths.append(export_blocks(node, Path("1.blocks"), 91))

    derived_path.write_text(base_text)
    result = run_subcommand(Node(derived_path), "import", *paths)
    require_condition(result.exit_code == 0, f"import without a schedule: {result}")
    result = run_command([get_binary_path(), "certificate-schedule", "--genesis", str(derived_path), *paths])
    require_condition(result.exit_code == 0, f"certificate-schedule: {result}")
    derived_path.write_text(base_text + result.output[result.output.index("\n[") :])
    result = run_subcommand(Node(derived_path), "import", *paths)
    return Verdict(result.exit_code == 0, f"import with the derived schedule: {result}")


if __name__ == "__main__":
    run_check(check_derived_schedule)
