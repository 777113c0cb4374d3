# No follower became ready on a chain that was posted in batches of 24

- **Found by:** a model that checked a record of client requests. The fix of [backlog_lying_neighbor](backlog_lying_neighbor.md) caused it, and
  no release has it.
- **How it showed:** with a block each 500 ms and a certificate on every 24th, `node --output` was never ready, and `rebuild` exited 3.
- **Cause:** each batch of over 20 headers suspended its denials for 25 s, which is more than the 15 block intervals that readiness allows.
- **Fix:** a batch that ends at a live tip, and follows another such batch within 25 s and 40 blocks, is suspended for 5 block intervals after its
  last certificate instead. The first batch, a backlog that ends in the past, and every chain with an interval of 5 s or more keep the 25 s.
- **Rejected:** no suspension once a batch has ended without a late certificate. A ledger that certifies every fourth block would still never be ready.
- **Cost:** a liar can make followers omit a certificate of such a repeated batch that takes over 5 block intervals to spread. 0.1.0 did not wait at
  all. After a start, a node is unready during the 25 s of the first batch that it sees.
- **Tests:** `only_the_first_of_consecutive_live_batches_waits_longer_than_readiness_allows`, `checks/regressions/regular_batches_stop_readiness.py`.

Closed by the [certificate schedule](../certificate-schedule.md): a block waits for a scheduled certificate, and for no other.
