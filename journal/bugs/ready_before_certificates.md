# Joiners reported verified history without the certificates

**Found by.** A model that tested durability.

**Symptom.** Joiners reported `ready` and `history_verified` with as few as 51 of 2,091 certificates. The old nodes then
left, and the rest were lost.

**Cause.** No status field depended on optional certificates.

**Fix.** `history_verification` is `incomplete` while most witnesses claim further certificates (`catch_up.rs`). Any peer's
claim counts too for 25 s after the start, a batch of headers or the majority's last claim, and each certificate that a
claimant supplies in that time renews it.

**Rejected.** Holding back `ready`, or waiting for every claim: each gives one liar a veto.

**Cost.** A false claim delays `history_verified` by 25 s. A node whose dialable peers mostly lie at its start stays
`incomplete` until they are replaced. Restoring more than 20 certificates to a network makes its nodes `incomplete` until
they have them.

**Tests.** The three tests about history in `certificates/catch_up.rs`, and
`checks/regressions/ready_before_certificates.py`.
