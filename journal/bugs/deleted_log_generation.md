# A deleted continuation of a raw log went unreported

- **Found by:** a model that tested the operator's tools, by reading the code.
- **How it showed:** in a test of the store, the bodies of a deleted `.log.1` were not listed as lost.
- **Cause:** `holdings` lists only epochs, and the log's first file was intact.
- **Fix:** `blobs/holding-details` lists the raw heights of the last sync.
- **Cost:** a few bytes for each range of heights.
- **Test:** `deleted_generation_of_a_log_is_reported`.
