# A lost tip went unreported without the recorded header count

- **Found by:** a model that tested the operator's tools.
- **How it showed:** with an older `headers/tip` and without `blobs/`, `verify` exited 0, and confirmed blocks got 404. They also got 404 from a
  directory of 43f87ef that had lost its tip and the end of its raw log.
- **Cause:** only `holding-details` exposed an intact older tip. For a missing tip, only the surviving bodies counted.
- **Fix:** if the copy of `holdings` shows that the details are lost, the durable bodies are compared with any tip. Without a tip and the details,
  a last log that has lost synced frames shows the loss of at least one header.
- **Cost:** after such damage, the report can include headers that were never durable. It ends when the chain gets there.
- **Left:** no file then has the exact count, so the report can end early. An emptied log shows nothing, as in
  [upgrade_hides_deleted_file](upgrade_hides_deleted_file.md).
- **Tests:** `older_tip_is_reported_although_the_blobs_are_lost_with_it`, `lost_tip_is_reported_although_a_truncated_log_no_longer_shows_it`,
  and the expected failure `lost_tip_without_a_header_count_is_reported_until_all_headers_return`.

Closed: the superblock has the durable tip in three copies, and only a ready node answers 404. See [the superblock](../superblock.md).
