# A node continued an incomplete file

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** `node --output` continued a file that lacked 497 certificates of the network. `node --full-rebuild` had the
opposite fault: it refused its own file at every start once any peer had supplied a certificate after its block.

**Cause.** `--full-rebuild` decided whether a start compares the records with the certificates, whoever had written them.

**Fix.** `node` checks a file like `rebuild` when it first takes it over, with or without `--full-rebuild`, and exits 1 with
the offset. The output checkpoint then records that a follower has accepted the file, so no restart depends on a late
certificate. The mark follows the older fields, and a checkpoint without it counts as accepted, so an upgrade stops no node.
A certificate that arrives after the node has written its record is logged as a warning.

**Rejected.** For that last case, each remedy is worse. Exiting or pausing the output lets one late certificate stop every
follower. Truncating or inserting moves records that consumers have read, and one old certificate would rewrite 14 TB.

**Cost.** The first start on an existing file reads every record prefix, and waits for denials as `rebuild` does.
`node --full-rebuild` no longer refuses a file that it has continued before; `rebuild` does.

**Tests.** `node_refuses_an_incomplete_file_unless_it_has_continued_that_file_before`,
`certificate_that_arrives_after_its_record_is_reported`, and `checks/regressions/node_continues_incomplete_output.py`.
