# Overlapping reads prevented every audit

- **Found by:** a model that tested the core under faults; it wrote none of the code. Release 0.3.0 has it too.
- **How it showed:** 10 of 14 holders were killed, and four clients of each survivor repeated their failed reads. No audit ended, no alarm was raised, and `coverage --audit` exited 1.
- **Cause:** an audit started only while no epoch was urgent. Precedence applied only to one that already ran.
- **Fix:** a requested or periodic audit that has waited for 30 s starts beside the fetches, and they do not end it. As with [a recount](retried_reads_prevent_recount.md), it has no result if that depends on holders which the fetch has left undialed.
- **Cost:** a long stream shares its link with the audits, which take a third of an epoch every six hours.
- **Left:** a node that still lacks slices does not audit, and a read still ends a repair. The nodes without clients repair.
- **Tests:** `audit_starts_although_failing_streams_leave_no_pause`; `checks/regressions/overlapping_reads_prevent_audits.py`.
