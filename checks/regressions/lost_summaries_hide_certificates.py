"""A deleted certificate file is reported also if `headers/certificate-summaries` is damaged.

Both copies of `holdings` stay intact. With CISTERN_CONTROL=1, the summaries are not damaged.
"""

from fault_support import IS_CONTROL, generate_sparse_history
from harness import Chain, Verdict, flip_bit, list_files, require_condition, run_check, start_source_node, use_tmpfs

BLOCK_COUNT = 66_000
CERTIFICATE_PERIOD = 64


def check_deleted_certificates() -> Verdict:
    with use_tmpfs():
        chain = generate_sparse_history(Chain(body_bytes=256), BLOCK_COUNT, CERTIFICATE_PERIOD)
        node = start_source_node(chain)
        node.stop_process()
        summaries_path = node.data_directory / "headers" / "certificate-summaries"
        require_condition(summaries_path.exists(), f"{summaries_path} was not written")
        if not IS_CONTROL:
            flip_bit(summaries_path, 100)
        list_files(summaries_path.parent, "*.certificates")[0].unlink()
        verify_result = node.run_verify()
        response = node.start_process().require_status().send_request("GET", f"/v1/blocks/{CERTIFICATE_PERIOD}")
        has_certificate = response.body == chain.encode_records([CERTIFICATE_PERIOD])
        return Verdict(
            verify_result.exit_code == 1 and response.status_code == 503,
            f"verify: {verify_result}; HTTP {response.status_code}, {has_certificate=}, "
            f"{node.format_status('local_error')}",
        )


if __name__ == "__main__":
    run_check(check_deleted_certificates)
