# A POST to two nodes made followers omit certificates

**Found by.** A model that tested the newest code on real processes.

**Symptom.** A ledger posted 600 blocks at a time to two of 100 nodes, and outputs lacked their certificates.

**Cause.** That of [backlog_omits_certificates](backlog_omits_certificates.md).

**Fix.** The same.

**Cost.** The same.

**Tests.** The same, and `checks/regressions/batch_post_omits_certificates.py`.
