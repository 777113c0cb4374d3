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
4. Add those 95 one at a time. A safe rule that prunes at `d` = 0 refuses at `d` = 95, so at some `d` **one** further subnet stops
   the pruning. Every safe rule has such networks at its threshold.

Only the threshold can move. The script's `d` = 10 leaves 119 slices, one under the 120 that the rule
[requires](skewed_ids_saved.md). Admitting it would delete with fewer honest slices than the solver was tested with, and the same
script would fail at a larger `d`. The cost is disk space until more distinct ids join.

## Who can stop pruning

One host counts as one holder, whatever its keys. From `cistern-durability duplicates`, over 101 random networks of each size:

| Honest nodes with random ids | Holders of one id that are tolerated: least, median | Median share of all holders |
| --- | --- | --- |
| 400 | 97, 114 | 22% |
| 600 | 204, 239 | 28% |
| 1,000 | 467, 489 | 33% |
| 1,400 | 709, 734 | 34% |
| 2,730, as in a full address book | 1,532, 1,557 | 36% |
| 26,667 | 16,512, 16,547 | 38% |
