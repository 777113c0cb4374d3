# A new directory banned the old nodes if the validators had ever changed

- **Found by:** a model tester (attacks on the fixes for pins).
- **How it showed:** after one handover and a fork, the new directory banned the honest node with the only copy of common history.
- **Cause:** without headers it knew only the genesis validators, so a batch that contradicted the pin had unknown signers, which counted as
  a lie.
- **Fix:** below a pin that it has not reached, the node treats such a peer as one [of an abandoned
  branch](abandoned_branch_withholds_common_history.md). Only headers that link by hash are used.
- **Cost:** on a ledger with handovers, a peer that contradicts the pin during the descent gets no further request instead of a ban. If it
  then shows common blocks, it can waste three responses.
- **Tests:** `headers_of_an_abandoned_branch_lower_the_anchor_below_the_fork`, `newcomer_stores_only_the_ancestors_of_the_pin`,
  `checks/regressions/rotated_abandoned_branch_is_banned.py`.
