# A certificate file that is deleted before an upgrade goes unreported (open)

- **Found by:** the authors, who listed it as a known limit.
- **How it showed:** 43f87ef stopped, a certificate file was deleted, and the new release returned 255 blocks without
  certificates and set no `local_error`.
- **Cause:** 43f87ef kept no record of which certificates it held until it had 256 files.
- **Why no local fix exists:** 43f87ef was run twice on one chain. The first run got every certificate, and the file of
  interval 0 was then deleted. The second got that interval without optional certificates. Of 16 files, only
  `identity.key` differed. Any rule that reports the first directory also reports the second, which is intact, and whose
  blocks would then get 503 for good on a follower.
- **Rejected:** inferring the loss from a wholly certified adjacent interval, as for a damaged file. That is also what a
  sparse archive followed by live posts looks like. Lowering only `next_height` would send the ledger of each intact directory
  back to blocks that it may have deleted, and no peer could end that.
- **The same for a destroyed file:** if its start is lost, nothing shows how many certificates it had. On a chain that is not wholly
  certified, the report then ends once a peer has supplied one more than were salvaged. A directory that had only those has the same bytes,
  and no peer could end a longer report for it.
- **Attempt for a destroyed file:** the report was made to last until a POST covers the interval. The expected failure then passes, but
  `damaged_certificates_of_a_sparse_chain_are_lost_until_they_are_stored_again` and
  `unreadable_certificates_of_a_sparse_chain_are_lost_until_they_are_readable` fail: with every certificate back, the blocks that never had
  one get 503, and on a follower they do so for good. The attempt was undone. These variants were rejected without a run:
  - Keeping only `next_height` low. A node that its peers have wholly repaired would stall a ledger that has deleted those blocks.
  - Counting what peers claim as lost. One liar could then withhold the blocks for good.
  - Ending the report once most peers deny the rest. That is the case of a sole holder, which the report exists for.
  - Deriving a count from the file's length. An emptied file has none, and certificates differ in size, so a bound that never
    overstates the count still ends the report early.
- **The same for a raw log,** found by a model tester. Without the unsealed log, the directory equals that of a node that has only the headers;
  `next_height` still returns to those bodies. If the tip is gone too, its blocks get 404. Without a sealed log and its marker, the directory is that
  of an importer, and `next_height` skips the epoch. A marker without its log is reported.
- **Attempt with timestamps:** a removal leaves the `mtime` of its subdirectory later than the `ctime` of every remaining file. After such a removal, an
  interval without a file counted as lost if an adjacent one was wholly certified. So did an epoch without a log, if it was unsealed or next to a sealed one
  with a log, and no epoch was saved. Both scripts then passed. But [a failed write leaves the same timestamps](full_disk_fakes_deleted_file.md), and an
  intact directory withheld 255 blocks for good. The attempt was undone, for `raw/` too, where a prune or a removed marker leaves them.
- **What remains:** a node with peers fetches the certificates that they claim. For a sole holder, post the blocks again
  after the upgrade.
- **Tests:** `checks/regressions/upgrade_hides_deleted_file.py`, `upgrade_hides_deleted_log.py`, `certificate_file_that_is_deleted_without_holdings_is_reported`,
  `raw_log_that_is_deleted_without_holdings_is_reported`,
  and `emptied_certificate_file_without_holdings_is_reported_until_all_certificates_return`, all expected failures. The Rust tests also
  assert that the two directories are equal.

The migration now requires these files, apart from two cases that equal an intact directory. See [the superblock](../superblock.md).
