# Dead addresses delayed the pruning of certificates by minutes

- **Found by:** a model that wrote `checks/regressions/prunes_end_among_liars.py`, to show that [the safe paths end](../deletion-verdicts.md#the-safe-paths-still-end).
- **How it showed:** beside 220 dead addresses, 38 of 140 nodes had pruned no certificate five minutes after the post, and two none after eight.
- **Cause:** a proof asks each holder once, so one that has missed too many must fail before the next can pass. Its timeout restarted whenever a dial of the tour was in
  progress, and the retries of dead addresses kept one in progress for up to 10 minutes.
- **Fix:** once only failed addresses are left, the tour no longer restarts the timeout of a proof. An audit of shards still waits, since its failure stores certificates raw.
- **A wrong guess:** that the script's overloaded mock peers were the cause. They had exhausted its descriptors, but giving them priority changed nothing.
- **Cost:** a proof fails sooner, after which the node keeps standing connections to the holders. The script's nodes then all pruned within three minutes (one run, on a loaded host).
- **Tests:** `dead_addresses_do_not_delay_the_next_proof_of_certificate_shards`; that script.
