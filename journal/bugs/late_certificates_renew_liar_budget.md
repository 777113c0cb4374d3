# Late certificates renewed the wait for a false claim

- **Found by:** a model that checked a record of client requests. The fix of [omission_slow_holder](omission_slow_holder.md) caused it,
  and no release has it.
- **How it showed:** the ledger posted one late certificate every 12 s, and one inbound host claimed certificates and sent none.
  A follower's output stopped for all 110 s of the test, and not for 25 s.
- **Cause:** a certificate from a witness that had denied the interval renewed the time of every claimant, since it may have come
  from one of them. That included certificates of blocks newer than the query, which nobody had denied. They also renewed the 10 s
  of a minority in a large network.
- **Fix:** both renewals need a certificate of a height that the query covers. A sender's own time is renewed as before.
- **Cost:** none. A query has finitely many such heights.
- **Tests:** `certificates_of_later_blocks_do_not_renew_the_wait_for_a_false_claim`,
  `checks/regressions/late_certificates_renew_liar_budget.py`.
