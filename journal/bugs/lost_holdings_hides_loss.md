# A file that was lost together with `holdings` went unreported

- **Found by:** the authors, who listed it as a known limit.
- **How it showed:** no `local_error`, and `next_height` skipped the blocks.
- **Cause:** one file was the only record of what the store held.
- **Fix:** the root directory has a second copy, which is read if the first is missing or damaged.
- **Rejected:** treating a missing record as damage: an empty one is never written, and earlier releases wrote none.
- **Cost:** a second small write for each epoch and interval. The loss of both copies and a file is still undetectable.
- **Tests:** `lost_log_is_reported_although_the_holdings_are_lost_with_it`,
  `checks/regressions/lost_holdings_hides_loss.py`.
