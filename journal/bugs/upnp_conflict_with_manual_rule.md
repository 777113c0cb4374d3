# Some UPnP conflicts gave no mapping

**Found by.** A model that tested the failures of other systems' field reports.

**Symptom.** Error 729, or 725 and then 718, left the node without a mapping.

**Cause.** Only 718 led to another port, and only with a finite lease.

**Fix.** Each port is tried with a finite lease, and after 725 with a permanent one. The errors 501, 606, 718, 724 and 729 lead to
the next port. The three fallback ports follow from the node's key, so crashes do not accumulate permanent entries.

**Tests.** `refused_port_is_replaced_also_if_only_permanent_leases_exist`, and
`checks/regressions/upnp_conflict_with_manual_rule.py`.
