# A lifetime of 0 caused four requests a second

**Found by.** A model that tested the failures of other systems' field reports.

**Symptom.** The node reported a mapping that a PCP gateway had granted for 0 s, and renewed it without pause.

**Cause.** The lifetime was not checked.

**Fix.** A lifetime below 4 s is a failure, in PCP and NAT-PMP, so the next protocol is tried and the delay doubles. Leases of 4
to 7 s are still renewed at their half, which is sooner than the 4 s of RFC 6887, since they would otherwise lapse.

**Tests.** `lifetime_that_needs_a_stream_of_renewals_is_no_mapping`, and `checks/regressions/zero_lifetime_request_loop.py`.
