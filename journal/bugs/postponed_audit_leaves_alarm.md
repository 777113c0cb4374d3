# The alarm stayed after an audit of the grown network was postponed

- **Found by:** a model that repeated the script of [stale_alarm](stale_alarm.md) on two cores. On one, its set-up does not finish.
- **How it showed:** in 1 of 4 runs, one of 215 nodes kept its alarm. Busy holders had postponed its audit, and it started no other in 90 s.
- **Cause:** that audit was due only while enough known peers had no failed dial. Dials time out under the same load, and a follower
  does not repeat them. This was read in the code and shown in the protocol's test harness; the node's log does not show its dials.
- **Fix:** once the known peers have claimed enough slices, the audit stays due until one has finished.
- **Cost:** claims that vanish again still cause one audit, within the same backoff.
- **Test:** `postponed_audit_of_a_grown_network_is_repeated_although_dials_have_failed`.
