# A restarted joiner reported verified history without the certificates

**Found by.** A model that tested the fix of [ready_before_certificates](ready_before_certificates.md).

**Symptom.** A joiner with 570 of 2,091 certificates restarted, and reported `history_verified` until a holder connected. An
operator who retires the holder then loses the rest.

**Cause.** Only connected peers' claims made a node `incomplete`, and a start forgets them.

**Fix.** After a start, an unreached seed counts as a claimant until the node has had a witness for 25 s. A seed from the stored
address book now counts as unreached while it is dialed, as a new one does.

**Cost.** A dead seed delays `history_verified` by 25 s after each start. With no peer at all, it stays false.

**Limit.** A node that runs without seeds has no one to wait for.

**Tests.** `history_is_not_verified_after_a_start_while_a_seed_is_unreached`, and
`checks/regressions/history_verified_without_certificates.py`.
