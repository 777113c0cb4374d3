# One false claim hid all true manifests

- **Found by:** a model that tested lying peers.
- **How it showed:** a peer claimed the manifests of 16 unsigned epochs and dripped one. A joiner got none of the 4 later
  ones, and rebuilt those epochs.
- **Cause:** the node requested only the first 16 of all claimed manifests.
- **Fix:** the bound applies to the claims of each peer.
- **Cost:** more manifests may be under way at once, within the link's window.
- **Tests:** `false_claims_of_early_manifests_hide_no_later_one`, `checks/regressions/manifest_claims_hide_manifests.py`.
