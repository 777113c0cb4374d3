# An upgraded joiner takes missing certificates for absent ones

**Found by** a model that tested upgrades. **Open.**

**Symptom.** On a dense ledger without a schedule, a node of 0.2.0 got 600 blocks from a seed that had stripped their certificates,
and was then upgraded. Its other seed was down. After 25 s it wrote 596 records without a certificate, as 0.2.0 itself does.

**Cause.** The blocks of an old directory become [first-hand](../certificate-schedule.md) once no peer claims more certificates, so
that a sparse ledger returns what it holds. That is a conclusion from silence. A node without seeds draws it at its start.

**Options.** The directory has the same certificates as one of a ledger that certifies only checkpoints and its tip, so no local
check separates them. Refusing both breaks the sparse ledger's upgrade. Accepting both at once would omit certificates beside honest
peers too. The wait in between costs a sparse node a 503 until 25 s after its first peer if a seed is dead, and for as long as it
has seeds and no peer. Release 0.2.0 also answers 503 in the second case. A schedule ends both faults.

**Test.** `checks/regressions/upgraded_joiner_omits_certificates.py`. Its control, with `interval = 1`, passes.
