# A few holders of one id stop the pruning of a small network (open; no safe fix)

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** 205 distinct slices are pruned, but not once 10 further nodes repeat one id.
- **Cause:** each duplicate [requires one more slice](../one-saved-rule.md), so the rule asks for 210.
- **Test:** `checks/regressions/duplicate_ids_block_prune.py`, an expected failure.

## Why no fix is safe

1. The duplicates in the script are honest: they can be dialed, have their own subnets and send correct samples. Liars can do
   exactly the same, so every rule treats both alike.
2. The promise covers the loss of any 40% of the holders. With `n` distinct ids and `d` further holders of one of them, the worst loss
   spares that id and leaves `n - floor(0.4 (n + d))` slices.
3. For `n` = 205 and `d` = 95 that is 85, and a rebuild needs at least 86. Those 95 are under a third of the 300 holders. A rule
   that ignores duplicates therefore loses the epoch, and a rule that keeps the promise lets a third of the peers stop pruning.

Only the threshold can move. The script's `d` = 10 leaves 119 slices. `is_loss_tolerated`, the tightest bound that the project has
checked, requires 121 there, so it would raise the tolerated `d` from 5 to 7. No bound was computed that admits 10, and one that did
would fail the same script at a larger `d`. The cost is disk space until more distinct ids join.
