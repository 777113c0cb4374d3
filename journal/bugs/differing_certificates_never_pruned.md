# Differing certificates beyond 4 MiB never converged

**Found by** a model that tested durability, as a lead.

**Symptom.** Nodes that had different valid certificates for the last heights of an interval of over 4 MiB could not agree on a
bundle, and so could not prune.

**Cause.** After a failed survey, a node asked for all certificates of the interval. A response ends at 4 MiB, so the later
ones were never exchanged.

**Fix.** Each such request starts at a random page of about 2 MiB. A read or an adoption asks only for the heights that the node
lacks raw.

**Result.** With three variants, 15 nodes agree within 40 s, and 141 nodes on 6 cores within 5 minutes.

**Still open.** In that larger run, only 1 of the 141 nodes pruned in the next 6 minutes, so
`checks/regressions/leads/differing_certificates_never_pruned.py` still fails. The suspected cause is overload: a node reads the
whole file of 4.5 MB for each request for a shard, so a survey gets too few responses in time. Nothing is lost meanwhile.

**Test.** `differing_certificates_beyond_the_payload_limit_are_requested`.
