# A join waits for an archive that is gone

- **Found by:** a model that tested joins, on fbac5cc6. Reading the code gave the replay, and the archive that is lost before it retracts.
- **How it showed:** after a `--dry-run`, the real join waited for a deleted archive: 13 days for 14 TB, by the code.
- **Cause:** a joiner kept every epoch that it had once seen as archived, also from its disk or from a replay. It then waited 10 minutes plus the time
  of a rebuild before it even audited history.
- **Fix:** a retracted statement stays in effect only for 10 minutes after a droplet that this process has verified. An archive that never retracts is
  awaited for 10 minutes, and then until an audit finds history saved.
- **Test:** `joiner_without_a_droplet_does_not_wait_for_a_retracted_archive` and
  `joiner_audits_history_once_an_archive_that_never_retracts_is_absent_for_ten_minutes` in `crates/protocol/tests/protocol/statements.rs`, and the
  script.
- **Cost:** once history is saved, a volunteer with an unheld id rebuilds its remaining epochs after 10 minutes without its archive.
- **Rejected:** 30 s instead of 10 minutes while no archive is connected. In the simulated outage of 200 s, a slow volunteer then downloaded 3.3
  slices.
- **Still open:** the statement of a lost archive stays attested, so its epochs get only periodic audits, and no early ones.
