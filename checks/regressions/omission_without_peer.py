"""A node whose seed is restarting does not end a stream cleanly without the certificates that this seed holds.

The node got the blocks from a ledger that posts only the required certificates. Control: the seed is up.
"""

from fault_support import BLOCK_COUNT, IS_CONTROL, require_certificates, start_sparse_nodes
from harness import Chain, Verdict, count_missing_certificates, omit_schedules, run_check, start_source_node


def check_omission_without_peer() -> Verdict:
    chain = Chain(body_bytes=20_000).generate_history(BLOCK_COUNT)
    holder, (node,) = start_source_node(chain), start_sparse_nodes(chain, 1)
    node.stop_process()
    if not IS_CONTROL:
        holder.stop_process()
    chain.has_schedule = True
    node.seed_addresses = [holder.listen_address]
    node.start_process().require_status()
    response = node.send_request("GET", "/v1/blocks?from=0", timeout_s=50)
    is_clean = response.status_code == 200 and not response.error
    missing_count = count_missing_certificates(chain, response.body)
    if not IS_CONTROL:
        holder.start_process().require_status()
    require_certificates(chain, node)
    return Verdict(
        missing_count == 0, f"{is_clean=}, missing_certificate_count={missing_count} of {BLOCK_COUNT} records"
    )


if __name__ == "__main__":
    omit_schedules()
    run_check(check_omission_without_peer)
