"""A joiner of a sparse ledger stores its whole slice without a schedule, although its output is refused at height 1."""

from harness import Node, Verdict, run_check, start_testnet, wait_until


def check_refused_output() -> Verdict:
    testnet = start_testnet()
    genesis_path = testnet.genesis_path.with_suffix(".unscheduled.toml")
    genesis_path.write_text(testnet.genesis_path.read_text().partition("[[certificates")[0])
    node = Node(genesis_path, [testnet.seed_address]).start_process("--output", "out", "--memory-limit", "64MiB")
    node.require_status(60, unavailable_height=1)
    has_slices = wait_until(lambda: node.has_status(missing_slice_count=0, delivered_height=0), 40)
    return Verdict(has_slices, node.format_status("missing_slice_count", "downloaded_bytes", "not_ready_reason"))


if __name__ == "__main__":
    run_check(check_refused_output)
