# Under a limit on connections, a healthy block was called unavailable

- **Found by:** a model that tested the limits: a reader with 64 connections beside 130 holders, in some runs.
- **Cause:** a rebuild with few sockets replaces its holders in turn, and stalls between them. After 5 s of that, the block was unavailable unless the *connected* peers
  claimed 86 slices or an address was untried. Holders with no free inbound slot were missed in the same way.
- **Fix:** a holder that announced the epoch within the hour and whose last dial did not fail, or that has refused the node within 30 s, is a potential source too.
- **Cost:** where such peers are no holders after all, the report comes after 60 s without progress instead of 5, as it does for any false claim.
- **Tests:** `block_is_not_unavailable_before_the_search_timeout_while_its_holders_have_no_free_slot`; `checks/regressions/connection_limit_refuses_reads.py`.
