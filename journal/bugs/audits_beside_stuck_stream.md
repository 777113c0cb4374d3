# A stuck stream ended all audits

**Found by** a model that checked a record of requests. While a client that had stopped reading stayed connected, no audit
started, and so no alarm or repair.

**Cause.** Any admitted epoch counted as a rebuild in progress, also one that only waited for a slow consumer.

**Fix.** Epochs that only slow consumers claim no longer hold back audits, repairs or retention. They give up their memory if
an audit needs it.

**Cost.** Such a consumer may fetch its epoch again. A paused `--output` keeps its next epoch, so it still delays audits if
the decode budget is under two epochs. Releasing that epoch too, and fetching it again, is left to try.

**Tests.** `a_consumer_that_has_stopped_reading_stops_no_audit`; `checks/regressions/audits_beside_stuck_stream.py`.
`paused_output_stops_no_audit_with_memory_for_one_epoch` is an expected failure.
