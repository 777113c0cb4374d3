# An audit did not lower the `saved_height` of an archive's node

- **Found by:** a model tester that wrote none of the code. Release 0.3.1 has it too.
- **How it showed:** all 8 holders left, and an audit said `at risk`. The height stayed, with no alarm, also after the restart without `--archive`.
- **Cause:** an epoch that is raw on the node is not at risk, and those in an archive's files counted as raw. Only the alarm outlasts a restart.
- **Fix:** archived epochs that have a saved mark are no longer exempt, since the operator may delete their files. Unmarked ones still are, or every new network would start with an alarm.
- **Cost:** such a node now raises the alarm although it still has the files.
- **Tests:** `audit_lowers_the_saved_height_of_an_archive_also_beyond_its_restart_without_the_files`; `checks/regressions/archive_saved_height_ignores_audit.py`.
- **The same kind:** a node that has every epoch raw raises no alarm, and so forgot the verdict `at risk` at a restart. It now stores the audited epoch's tally after the alarm, in bytes that earlier
  releases ignore, and uses it until that epoch is pruned or another audit ends (`risk_of_raw_epochs_outlasts_a_restart_until_they_are_pruned`).
