# An inconclusive audit ended the coverage alarm

- **Found by:** a model tester, on real processes of 14a71fa.
- **How it showed:** beside 170 honest holders, 80 liars refused their samples, and the alarm was raised with a margin of -30. They then
  answered `Busy`. The node's own next audit ended the alarm 12 and 14 s later in two runs, with the same 170 live slices. It stayed
  while the liars kept refusing. Without liars, an audit that overlapped a silent loss of 40% once ended the alarm with 126 ids left.
- **Cause:** `Coverage::apply_result` replaces the alarm by the result of each audit, in which busy and departed holders count as claims.
  The rule that one such audit raises no alarm thus also ends one. The liars' addresses alone start that audit.
- **Read in the code, not run:** the audit that raises the alarm resets the count of consecutive shortfalls, and the one that ends it
  clears the repair queue. Liars that refuse in every third audit would thus limit the alarm and repair to minutes.
- **Fix:** an epoch whose alarm a sampling audit has raised keeps it until an audit verifies 240 slices. A census no longer replaces such
  an alarm, and an audit that only fails to refute it leaves the repair queue as it is.
- **Cost:** after growth, an audit that meets busy holders no longer ends the alarm, so it can last until a later one. Liars cannot keep
  it beside 240 honest slices, since a periodic audit replaces the holders that give no sample.
- **Tests:** `only_verified_holders_end_an_alarm`, `checks/regressions/inconclusive_audit_ends_alarm.py`.
