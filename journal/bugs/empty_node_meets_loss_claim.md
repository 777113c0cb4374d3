# A node without certificates dropped a claim of exactly the loss weight

**Found by.** A run of every regression script, by a model.

**Symptom.** From d73ced2 on, `dripping_certificates_rebuild.py` failed its set-up in 9 of 9 runs: the lying host got no request,
so the script no longer tested the drip.

**Cause.** The host claims a weight of 2²⁸ with raw certificates. d73ced2 gave that number a meaning, a loss, and
`is_met_loss` read the remainder of 0 as the same heights as those of a node that holds none. No honest node sends that claim,
since lost heights count in its weight, so no certificate was omitted. With a weight of 255 heights instead, the script passed
3 of 3 runs before the fix.

**Fix.** A node that holds no certificate of an interval meets no loss in it. The script is unchanged.

**Cost.** Such a peer is asked for certificates, like any other claimant.

**Tests.** `node_without_certificates_meets_no_claim_of_raw_ones`, and `checks/regressions/dripping_certificates_rebuild.py`.
