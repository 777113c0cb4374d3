# Reads beside a paused output restarted every audit

- **Found by:** a model that tested the fix of [audits_beside_stuck_stream](audits_beside_stuck_stream.md).
- **How it showed:** with a paused `--output` and one read of a pruned block every 2 s, 19 audits started within a minute. None ended,
  no alarm was raised, and they downloaded 850 MB.
- **Causes:** the output's epochs counted as idle only if every stream was slow, so each read made them urgent, which ends an audit. So
  did a read of a complete epoch, and each read that rebuilt its epoch, also without an output.
- **Fix:** a read leaves the epochs of slow consumers idle. One that rebuilds its epoch pauses the audit, and replaces no peer meanwhile.
- **Failed attempts:** removing only the first cause left 9 audits, and removing the first two 10.
- **Result:** one audit, the alarm, and 191 MB.
- **Cost:** a read's rebuild that stalls looks for other peers up to 3 s later. It then ends the audit.
- **Tests:** `reads_beside_a_paused_output_restart_no_audit`, `reads_that_rebuild_their_epoch_restart_no_audit`;
  `checks/regressions/reads_restart_audit_beside_paused_output.py`.
