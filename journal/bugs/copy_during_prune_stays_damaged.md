# A lost raw log was neither fetched nor released

- **Found by:** models that tested the operator's tools and the raw window.
- **How it showed:** after the loss of a whole log whose slice was stored, `local_error` stayed and `next_height` rewound, also after a `safe` audit.
  A copy of a node that is pruning has such losses.
- **Cause:** the protocol knew only the bodies that are present. It completes or proves a partly raw epoch, but one without any body looked pruned. An audit
  marks only its own epoch, and the estimate for the others ends the early audits.
- **Fix:** the inventory lists the lost heights, and their epochs count as partly raw. The node fetches them raw, or decodes them and challenges the holders.
  A proof marks the epoch saved, which releases the loss. Without one, the decoded bodies are stored. No estimate takes part.
- **Cost:** one download of each lost epoch. While nobody can supply it, the node keeps searching for holders, as for any partly raw epoch.
- **Tests:** `durability/lost_bodies.rs`, and `copy_during_prune_stays_damaged.py` and `lost_window_log_not_fetched.py` in `checks/regressions`.
