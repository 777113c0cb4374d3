# A node continues an incomplete file (open)

**Found by.** Admitted in the journal of an earlier round; a model wrote the script.

**Symptom.** `node --output` continued a file that lacked 497 certificates of the network.

**Cause.** A record cannot gain a certificate in place, and only a full rebuild refuses a file that lacks one.

**What was done.** The node logs a warning with the first height whose certificate it holds, whenever that certificate arrives.
That takes about 40 bytes for each interval with such a record. In an unchanged file, the warning waits for the scrub.

**Attempts.**

| Option | Result |
| --- | --- |
| Refuse the file when `node` first takes it over, and mark it as accepted in the output checkpoint | Built and undone. In the black-box check, a follower that had correctly written a block before its certificate was posted lost its data directory, and then exited 1 at every start. A node also never became ready on a complete file while most of its seeds were gone. |
| Exit, or pause the output, whenever such a certificate arrives | Rejected. One late certificate would stop every follower. |
| At a start, truncate the file before the first such record, and write the rest again | Built and undone. The expected failure passed. But after one late certificate and a restart, a consumer with an open descriptor read no valid record of the next 20, against all 20 before. One old certificate would also rewrite 14 TB. An insertion moves records in the same way. |
| Write a corrected copy, and rename it | Rejected. It needs the space twice, a consumer with an open descriptor gets no further block, and a saved offset points into another record. |
| Append the record again, or reserve space for each certificate | Rejected. A stream has each height once, and each record has one valid encoding. |
| Mark the files that were written with `--allow-missing-certificates`, and refuse only those | Rejected. Their operator has accepted the omission, and no file of an earlier release has the mark. |

**Why no fix is safe.** Take a follower that wrote a block which had no certificate anywhere, and a ledger that posts one later. Nobody has
done anything wrong. The node can change the written bytes, stop, or continue. The first breaks the promise that valid records are never cut,
for every consumer that holds an offset. The second lets one late certificate, which any host that kept one back can supply, stop all followers.
A file that was written too early and one that was written wrongly have the same bytes, so a refusal cannot spare the first.
`node --full-rebuild` refuses both, so a service should drop that flag once its history is verified.

**Tests.** `file_that_a_node_continues_has_every_certificate_of_the_network` is an expected failure.
`existing_and_new_records_without_a_certificate_are_reported`, `certificate_that_arrives_after_its_record_is_reported` and
`checks/regressions/node_continues_incomplete_output.py` cover the warning. The scripts `output_takeover_waits_for_retired_seeds`
and `full_rebuild_continues_incomplete_output` failed with the attempt.

Closed by the [certificate schedule](../certificate-schedule.md): a block waits for a scheduled certificate, and for no other.
