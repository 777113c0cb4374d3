# A tip that was lost together with the newest raw log went unreported

- **Found by:** a model that tested the operator's tools.
- **How it showed:** after a bit of `headers/tip` flipped and the last raw log was deleted, 43 confirmed blocks got 404.
  `local_error` was null, and `verify` exited 0.
- **Cause:** only those two files showed how far the chain went beyond its last checkpoint.
- **Fix:** each sync also records the header count in `blobs/holding-details`.
- **Rejected:** inferring the loss from the raw epochs in `holdings`. They show at most the first height of the last epoch.
- **Cost:** one more small file and two more `fsync` calls for each POST with a new block.
- **Tests:** `lost_tip_is_reported_although_the_log_of_its_bodies_is_lost_too`,
  `checks/regressions/lost_tip_and_log_unreported.py`.
