# An anchor without a certificate stalled the repair of headers

- **Found by:** `checks/run record lost-headers`. No release has it.
- **How it showed:** after a pack of headers was truncated, a node stayed at height 369 among 230 honest peers, also after a restart.
- **Cause:** the lowest anchor was the last block of an epoch, 402. Each response linked through it, but stored headers must end with a
  certificate, and heights 370 to 402 had none. No request reached the next anchor, 773.
- **Fix:** the end of an epoch is the anchor of header sync only if it is at or above the next checkpoint.
- **Tests:** `responses_through_the_reported_anchor_restore_headers_although_epochs_end_between_certificates`, and that check.
