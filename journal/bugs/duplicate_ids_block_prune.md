# A few holders of one id stop the pruning of a small network (open)

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** 205 distinct slices are pruned, but not once 10 further nodes repeat one id.
- **Cause:** each duplicate [requires one more slice](../one-saved-rule.md). A loss of 40% of 215 holders can remove 86 distinct
  slices, which leaves 119, under the 120 of the loss bound.
- **Fix:** none was tried yet. A reviewing model argued that none is safe: a node cannot tell those 10 from honest nodes, and
  pruning beside honest ones is outside the bound. The bug costs disk space, and a fix might cost data.
- **Test:** `checks/regressions/duplicate_ids_block_prune.py`, an expected failure.
