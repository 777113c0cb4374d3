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
- **What remains:** a node with peers fetches the certificates that they claim. For a sole holder, post the blocks again
  after the upgrade.
- **Tests:** `checks/regressions/upgrade_hides_deleted_file.py`, `certificate_file_that_is_deleted_without_holdings_is_reported`,
  and `emptied_certificate_file_without_holdings_is_reported_until_all_certificates_return`, all expected failures. The Rust tests also
  assert that the two directories are equal.
