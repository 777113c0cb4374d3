# A drain omitted repair droplets

- **Found by:** a model that attacked the first fixes of the drain.
- **How it showed:** 82 nodes could rebuild an epoch only with their repair droplets. 79 were replaced by successors with their slice ids, each with exit 0,
  and the epoch was lost.
- **Cause:** the custody had no repair droplets, and a successor mints its own only after an audit. Certificate shards were missing from it too.
- **Fix:** unless the drain's audit finds 1.5 times the droplets of a rebuild in slices, the successor of the slice must announce repair droplets or the bodies
  of those epochs. It must also announce as many certificates as the node has shards of, and have stopped fetching them.
- **Rejected:** handing over the same droplets, which a successor can verify only by fetching their symbols. That is what minting does. Requiring them in
  any unsaved network: with enough droplets no node mints, so the drain would never end.
- **Cost:** such a drain waits for the successor's audit and repairs. Its droplets are others, which the node [computes to check them](drain_trusts_successor_claims.md). A node mints only with
  some probability: with 82 nodes, one of three successors did so after one audit, and its drain exited 0 within 25 s.
- **Tests:** `repair_droplets_need_a_successor_that_has_minted_its_own_unless_the_slices_suffice` and
  `successor_of_an_unsaved_slice_must_announce_the_coded_certificates`.
