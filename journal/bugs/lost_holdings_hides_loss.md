# A file that was lost together with `holdings` went unreported

- **Found by:** the authors, who listed it as a known limit.
- **How it showed:** no `local_error`, and `next_height` skipped the blocks.
- **Cause:** one file was the only record of what the store held.
- **Fix:** the root directory has a second copy, which is read if the first is missing or damaged.
- **Rejected:** treating a missing record as damage: an empty one is never written, and earlier releases wrote none.
- **Cost:** a second small write for each epoch and interval.
- **Why no full fix exists:** after the loss of a raw log, of `blobs/` and of the second copy, the directory equals, byte for byte, that of
  a node of this release that was killed after it had synced only the headers. Any rule that reports the first also reports the second.
  Writing a record before the first header would not end that: the directory would still equal one of 0.1.0, and a mark of the release is one
  more file that a fault can take. In general, a fault that removes every file that a POST has changed restores an intact earlier state.
  `next_height` still returns to such bodies, unless their whole epoch is gone and its slice is
  held, which is the state after an `import`.
- **Failed attempt:** the [timestamps of `raw/`](upgrade_hides_deleted_file.md) reported a log that was deleted with all its records. They cannot tell
  that from a removal by the node itself, and so reported an intact directory in the same rule for `headers/`. The attempt was undone.
- **Tests:** `lost_log_is_reported_although_the_holdings_are_lost_with_it`,
  `checks/regressions/lost_holdings_hides_loss.py`. The expected failure
  `lost_log_is_reported_although_every_record_of_it_is_lost_too` also asserts that the two directories are equal.

Closed: without a superblock, everything that is not proven saved is required. See [the superblock](../superblock.md).
