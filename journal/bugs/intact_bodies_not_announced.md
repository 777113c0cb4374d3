# Intact bodies beyond the 255th gap were never offered

- **Found by:** a model that tested long histories.
- **How it showed:** the only holder of 1,000 unsaved blocks had 300 damaged bodies. It returned block 551 itself, and no other node could get that block.
- **Cause:** an announcement had the first 255 ranges of each set and the last one, always the same.
- **Fix:** a larger set is announced in pages. The first, the last and the longest ranges are on every page, and the other 128 rotate. A page lasts two
  report intervals, at most 20 s, so a peer without a subscription sees each. This covers bodies, the raw window, slices and validators' manifests. No message changed.
- **Rejected:** a superset makes honest peers send refusals and become suspects. Choosing the ranges that each peer lacks needs its holdings, which have the same limit.
- **Cost:** with `n` ranges, a short one is on offer for one page in `(n - 128) / 128`, also among the first 255. Each page is one further announcement to every peer.
- **Tests:** `every_intact_body_is_announced_in_turn_and_no_other` and `checks/regressions/intact_bodies_not_announced.py`.
