# A node continued an incomplete file and said nothing

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** `node --output` continued a file that lacked 497 certificates of the network.

**Cause.** Only a full rebuild compared the records of a file with the certificates.

**Fix.** The scan, the scrub and each delivery report records without a certificate. The node logs a warning with the first
height whose certificate it holds, whenever that certificate arrives. The file stays as it is.

**Rejected.** Refusing the file: a ledger may post a certificate after its block, so a correct follower could never restart.
Rewriting it: every later record would move under its consumers.

**Cost.** About 40 bytes of memory for each interval with such a record. In an unchanged file, the warning waits for the
scrub.

**Tests.** `existing_and_new_records_without_a_certificate_are_reported`,
`certificate_that_arrives_after_its_record_is_reported`, and `checks/regressions/node_continues_incomplete_output.py`.
