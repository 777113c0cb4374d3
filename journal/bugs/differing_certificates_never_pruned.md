# Differing certificates beyond 4 MiB never converged

**Found by** a model that tested durability, as a lead.

**Symptom.** Nodes that had different valid certificates for the last heights of an interval of over 4 MiB could not agree on a
bundle, and so could not prune.

**Cause.** After a failed survey, a node asked for all certificates of the interval. A response ends at 4 MiB, so the later
ones were never exchanged.

**Fix.** Each such request starts at a random page of about 2 MiB. A read or an adoption asks only for the heights that the node
lacks raw.

**Second cause.** The nodes then agreed, but none of 141 pruned within 120 s. Serving took 79% of their CPU time, since each
request for a shard read the whole file of 4.5 MB, so no survey got enough responses in time.

**Second fix.** A node repeats its last response with the shards of a large file for 5 s, unless the interval's summary has
changed. All 141 nodes then pruned within 120 s on 8 cores, in one run.

**Cost.** One response in memory. A shard that counts toward a proof may have been read up to 5 s earlier.

**Tests.** `differing_certificates_beyond_the_payload_limit_are_requested`,
`large_file_is_not_read_for_each_request_for_its_shards`, and `checks/regressions/differing_certificates_never_pruned.py`.
