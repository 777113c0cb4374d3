# An exit deleted another host's mapping

**Found by.** A model that tested the failures of other systems' field reports.

**Symptom.** After a router's restart, a second host got the external port of the first. The first one's exit deleted that entry.

**Cause.** `DeletePortMapping` names only the external port.

**Fix.** The node first reads the entry, and deletes only its own. If the router has no such query, a renewal must succeed first.
It also skips a port whose entry is another host's or the operator's when it maps, since some routers replace entries.

**Tests.** `removal_deletes_only_the_own_entry`, `permanent_entry_of_the_operator_is_not_replaced`, and
`checks/regressions/exit_deletes_foreign_mapping.py`.
