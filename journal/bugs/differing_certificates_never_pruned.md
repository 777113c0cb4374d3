# Differing certificates beyond 4 MiB never converged

**Found by** a model that tested durability, as a lead.

**Symptom.** Nodes that had different valid certificates for the last heights of an interval of over 4 MiB could not agree on a
bundle, and so could not prune.

**Cause.** After a failed survey, a node asked for all certificates of the interval. A response ends at 4 MiB, so the later
ones were never exchanged.

**Fix.** Each such request starts at a random page of about 2 MiB. A read or an adoption asks only for the heights that the node
lacks raw.

**Cost.** None.

**Tests.** `differing_certificates_beyond_the_payload_limit_are_requested` and
`checks/regressions/leads/differing_certificates_never_pruned.py`.
