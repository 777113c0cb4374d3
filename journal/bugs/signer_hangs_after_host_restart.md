# The signer hung after its node's host lost power

**Found by.** A model that tested the operator's tools.

**Symptom.** `sign-manifests --follow` neither signed nor exited after the host of its node had restarted.

**Cause.** The block stream had no timeout and no TCP keepalive, and the client sent nothing that would draw a reset.

**Fix.** The stream has TCP keepalive (`cli/src/keepalive.rs`). A restarted host resets it, and a silent one ends it
within `--timeout-s`, at least 4 s and at most 4 minutes.

**Rejected.** A read timeout would end the signer whenever the chain pauses.

**Cost.** `ureq` has no such option, so this implements its transport trait, which is exempt from its semantic
versioning.

**Tests.** `probes_of_a_silent_host_end_within_the_timeout`, and
`checks/regressions/signer_hangs_after_host_restart.py`.
