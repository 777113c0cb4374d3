# Damaged summaries hid a deleted certificate file

- **Found by:** a model that tested the operator's tools.
- **How it showed:** on a chain of 66,000 blocks, `verify` exited 0 and blocks were returned without their certificates.
- **Cause:** an interval leaves `holdings` once `certificate-summaries` has it, and that file was then its only record.
- **Fix:** `blobs/holding-details` lists the intervals that have a file. A missing one is treated as in
  `upgrade_hides_damaged_certificates.md`.
- **Cost:** a few bytes. On a chain with uncertified blocks, the report ends with the first certificate that returns.
- **Tests:** `deleted_certificate_file_is_reported_although_the_summaries_are_damaged`,
  `checks/regressions/lost_summaries_hide_certificates.py`.
