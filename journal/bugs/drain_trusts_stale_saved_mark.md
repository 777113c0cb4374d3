# A drain trusted a mark that had outlived its holders

- **Found by:** a model that tested the operator's tools, durability, leads and field reports.
- **How it showed:** in a shrinking network every drain exited 0, also while audits said `at_risk`, until history could not be rebuilt.
- **Cause:** a saved mark or an estimate of any age released a slice.
- **Fix:** only the last audit of the drain does, for 10 minutes. See [the custody](../drain.md#the-custody).
- **Cost:** every drain of a node with pruned history audits, which downloads about a third of an epoch, and does so again every 10 minutes while the
  node runs. In a network that is `at_risk`, each leaving node needs a successor with its slice id.
- **Tests:** `saved_mark_releases_no_slice` and `audit_releases_a_slice_only_while_it_is_recent`.
