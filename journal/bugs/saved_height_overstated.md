# `saved_height` covers an epoch that is not saved (open; a safe fix is left to build)

- **Found by:** a model that tested the system; it wrote none of the code.
- **How it showed:** 70 of 210 holders had false droplets of one epoch only. A node that audited another epoch counted both as
  saved, while `verify --archive` refused the archive.
- **Cause:** an audit samples one epoch. `durability/coverage/mod.rs` then runs `Job::MarkSaved` for every epoch that the holders
  that passed *announce*.
- **Effect:** the mark deletes nothing, since each prune takes its own proof. But `durability/retention.rs` fetches no raw copy of a
  marked epoch, so the node does not help to keep it.
- **Test:** `checks/regressions/saved_height_overstated.py`, an expected failure.

## The fix that is left to build

No sample of one epoch shows anything about another, so the mark needs evidence from each epoch.

1. Mark only the audited epoch. Keep the estimate for the alarm and for repair, and report it as a separate status field.
2. Audit the lowest unmarked epoch next, in the background and under a rate limit. Random audits must go on, or holders could
   keep only the epochs that are next.
3. Let retention skip an estimated epoch only while most holders do not offer it raw.

This marks fewer epochs and deletes nothing more. It was not tried. An audit downloads about a third of an epoch, so after an import
or a slice join, `saved_height` would reach the tip only after a download of a third of history. Marks that earlier releases stored
do not say whether they were estimates, and would have to be earned again.
