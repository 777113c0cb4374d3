# A handover waited for the denial of its own certificate

**Found by.** A model that tested durability.

**Symptom.** With the seed down, the output stopped at a handover, although the node had every certificate.

**Cause.** The certificate of a handover is part of the header chain, so no interval summary lists it, and the protocol took
the block for uncertified.

**Fix.** While a query is open, a job lists the handovers of its interval. A query ends once no block waits for it.

**Cost.** One read of at most 256 headers for each query that is not denied at once.

**Tests.** `handover_needs_no_denial`, `handovers_are_listed_on_request`, and
`checks/regressions/handover_waits_for_denial.py`.
