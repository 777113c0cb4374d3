# Old certificates renewed the wait for a false claim

**Found by.** A model that tested with lying peers.

**Symptom.** One connection of a host claimed certificates falsely, and another supplied an old one every 12 s. The output
stopped, and a read got no answer.

**Cause.** Any new certificate restored its subnet's budget and every stream's timeout.

**Fix.** Only a requested certificate that a stream awaits does, and only for its interval and later ones.

**Cost.** None.

**Tests.** `certificates_that_no_stream_awaits_do_not_renew_a_wait`, and `checks/regressions/certificate_trickle_budget.py`.
