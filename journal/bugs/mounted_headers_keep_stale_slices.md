# Headers of another branch that were mounted left the first branch's slices held

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** after the halt and `clear-fork`, the node held three slices of the other branch, and reported `history_verified`.
- **Cause:** only an append compared the recorded ids of epochs with the headers. An open overwrote them.
- **Fix:** an open keeps ids that differ. A node or an import that starts in a directory without a halt removes those epochs' data.
- **Rejected:** removing it at each open, which would destroy slices before the operator has chosen a branch.
- **Cost:** each start reads the ids twice more. A `blobs/` that is restored from another branch costs the slices after the fork.
- **Tests:** `slices_whose_headers_were_replaced_in_a_closed_store_are_removed_on_request`,
  `checks/regressions/mounted_headers_keep_stale_slices.py`.
