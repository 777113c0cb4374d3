"""`rebuild` does not exit 0 if the last sync of its data directory fails."""

from pathlib import Path

from disk_support import IS_CONTROL
from harness import (
    Chain,
    CustomCommandNode,
    Verdict,
    get_binary_path,
    require_condition,
    run_check,
    start_source_node,
    wait_for_exit,
)


def check_final_sync() -> Verdict:
    chain = Chain().generate_history(20)
    source = start_source_node(chain)
    node = CustomCommandNode(chain.genesis_path, [source.listen_address])
    log_path = (node.data_directory / ("unused" if IS_CONTROL else "raw") / "0000000000.log").absolute()
    injection = ["-P", str(log_path), "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EIO"]
    node.set_base_command("strace", "-f", "-o", "strace.log", *injection, get_binary_path())
    node.start_process("--timeout-s", 30, subcommand="rebuild")
    exit_code = wait_for_exit(node.process, 40)
    has_failed_sync = "INJECTED" in Path("strace.log").read_text()
    require_condition(has_failed_sync != IS_CONTROL, f"{has_failed_sync=}")
    last_line = node.read_log().splitlines()[-1]
    return Verdict(exit_code == (0 if IS_CONTROL else 1), f"rebuild: {exit_code=}, {last_line=}")


if __name__ == "__main__":
    run_check(check_final_sync)
