# POSTs on one connection waited for TCP retransmissions

- **Found by:** a model that tested the fix of [`distant_ledger_falls_behind`](distant_ledger_falls_behind.md), which caused it.
- **How it showed:** 60 POSTs of 500 KB on one loopback connection took 9 s instead of 0.4 s, and the kernel dropped about 40 segments.
- **Cause:** the receive buffer shrank after each upload, while the large window was still advertised. The next request overflowed it.
- **Fix:** a connection keeps its part of the budget until 10 s after its last upload. The POSTs take 0.2 s, without a drop.
- **Cost:** the first large POST after a longer pause can still wait about 0.2 s. Four connections that have just uploaded keep the
  budget for those 10 s, or until their next upload divides it again.
- **Tests:** `buffer_stays_enlarged_between_uploads_and_is_then_released`, `checks/regressions/keep_alive_posts_stall.py`.
