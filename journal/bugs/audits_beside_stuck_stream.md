# A stuck stream ended all audits

**Found by** a model that checked a record of requests. While a client that had stopped reading stayed connected, no audit
started, and so no alarm or repair.

**Cause.** Any admitted epoch counted as a rebuild in progress, also one that only waited for a slow consumer.

**Fix.** Epochs that only slow consumers claim no longer hold back audits, repairs or retention. They give up their memory if
an audit needs it. A paused `--output` keeps its next epoch. If that leaves no memory, an audit keeps
[its symbols on disk](audit_memory.md), and a repair that needs a whole epoch decodes it there.

**Not chosen.** Releasing the output's epoch. Its blocked write holds the symbols, a merely slow consumer would download the epoch
again for each audit, and during an alarm the epoch may not be available a second time.

**Cost.** Such a consumer may fetch its epoch again, and a paused output's lookahead is fetched again after each audit.

**Tests.** `a_consumer_that_has_stopped_reading_stops_no_audit`, `paused_output_stops_no_audit_with_memory_for_one_epoch`,
`repair_beside_a_paused_output_is_decoded_on_disk`; `checks/regressions/audits_beside_stuck_stream.py` and `audit_beside_paused_output.py`.
