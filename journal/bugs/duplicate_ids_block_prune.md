# A few holders of one id stop the pruning of a small network (open)

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** 205 distinct slices are pruned, but not once 10 further nodes repeat one id.
- **Cause:** each duplicate [requires one more slice](../one-saved-rule.md), so the rule asks for 210.
- **Test:** `checks/regressions/duplicate_ids_block_prune.py`, an expected failure. The counterexamples are in
  `duplicates_beside_205_distinct_slices_leave_too_few_after_the_worst_loss`.

## Why only the threshold can move

1. The duplicates in the script are honest: they can be dialed, have their own subnets and send correct samples. Liars can do
   exactly the same, so every rule treats both alike.
2. The promise covers the loss of any 40% of the holders. With `n` distinct ids and `d` further holders of one of them, the worst loss
   spares that id and leaves `n - floor(0.4 (n + d))` slices.
3. For `n` = 205 and `d` = 95 that is 85, and a rebuild needs at least 86. Those 95 are under a third of the 300 holders. A rule
   that ignores duplicates therefore loses the epoch, and a rule that keeps the promise lets a third of the peers stop pruning.
4. Add those 95 one at a time. A safe rule that prunes at `d` = 0 refuses at `d` = 95, so at some `d` **one** further subnet stops
   the pruning. Every safe rule has such networks at its threshold.

The script's own network is within the loss bound if the 40% only leave: its bound is 1.3e-14. But they leave 119 slices, one under the
120 that the rule [requires](skewed_ids_saved.md) for the case in which they stay and lie. Admitting it would delete with fewer honest slices
than the solver was tested with, and the same script would fail at a larger `d`. The cost is disk space until more distinct ids join.

## A failed attempt

It was built and undone. Up to 100 duplicates, `is_loss_tolerated` could replace the surcharge, and the node counted its own slice too.

| Duplicates of one id | Distinct ids that the surcharge requires | That `is_loss_tolerated` requires | The latter's bound |
| --- | --- | --- | --- |
| 10 | 210 | 207 | 5e-17 |
| 20 | 220 | 216 | 3e-15 |
| 50 | 250 | 249 | 5e-15 |
| 60 | 260 | 261 | 9e-15 |
| 100 | 300 | 309 | 3e-13 |

- The script has 206 ids with the node's own, and still did not prune in 90 s. They leave exactly 120 slices, and the margin of the Chernoff
  exponent refuses them. That test is sufficient, not exact, so it does not show that 10 duplicates are unsafe. It saves about 4 nodes at best.
- For duplicates that are spread over many ids, that test proves only 1e-9, and the manual states 2e-11.
- The node's own slice took the place of a holder that was undialable or had sent a false sample, which tests of the challenge caught.

## Not built

- **Duplicates withdraw their claims,** or count once. That is the rule of step 3, and of [duplicate_holders_loss](duplicate_holders_loss.md).
- **Honest duplicates mint a new id.** Each would rebuild all history, and anyone who claims a node's id could force that on it. Liars
  would keep their id, so they could still stop pruning.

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
