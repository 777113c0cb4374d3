# An audit just after a seal raised a false alarm

- **Found by:** a model that checked a record of clients' requests; it wrote none of the code.
- **How it showed:** 5 of 20 nodes reported about 121 verified slices of the newest epoch, which all 270 nodes held. The alarm stayed until
  the next audit, and the same tallies could start a repair.
- **Cause:** an audit copied each holder's epochs once, before many had stored the new slice. It ignored the epochs that were raw at its
  end, but the node had pruned the new one meanwhile.
- **Fix:** an audit follows its candidates' announcements. Its alarm and its repairs also ignore each other epoch that was wholly raw at any
  time during it. A liar gains nothing, since it could announce every epoch from the start.
- **Cost:** an epoch that is pruned during an audit of another, with 200 to 239 slices, raises the alarm only at the next audit. That already
  held for one that is pruned just after it.
- **Tests:** `an_audit_counts_the_epochs_that_holders_announce_while_it_runs`,
  `an_audit_raises_no_alarm_for_another_epoch_that_is_pruned_while_it_runs`; `checks/regressions/audit_after_seal_false_alarm.py`.
