# Running `rebuild` commands outweighed duplicates

- **Found by:** a model that tested the fix of [skewed_ids_saved](skewed_ids_saved.md); it wrote none of the code. That fix
  introduced the bug at this size.
- **How it showed:** with `--min-saved-slices 10`, 16 distinct ids and 17 further holders of one id are not saved. Once 40 `rebuild`
  commands that held no slice had run, the nodes pruned. The worst 40% loss then leaves 3 ids, where the rule requires 6.
- **Cause:** the commands had exited, but their addresses counted as holders with random ids until a dial failed.
- **Fix:** a disconnected peer outweighs duplicates only if it announced the epoch, and a temporary one never counts.
  [reached_peers_hide_duplicates](reached_peers_hide_duplicates.md) is the same bug for any dialed peer.
- **Cost:** none beyond that fix.
- **Tests:** `checks/regressions/rebuilds_dilute_duplicates.py` failed 2 of 2 runs before the fix and passed 2 of 2 after it;
  `disconnected_peers_outweigh_duplicates_only_if_they_are_holders`.
