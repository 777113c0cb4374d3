# A retry did not repeat a failed directory sync

**Found by** a model that tested the store and disks.

**Symptom.** A POST of late certificates got 503 for a failed `fsync` of `headers/`. Its retry got 200, and a power loss then
removed the certificates.

**Cause.** The rename had taken effect, so the retry found the certificates in the file and wrote nothing.

**Fix.** The store remembers each file that changed in a failed write. The next update of it, or the next sync of the store,
replaces it again and syncs the directory.

**Cost.** None while the disk works.

**Tests.** `certificate_that_is_added_again_after_a_failed_write_is_durable` and
`checks/regressions/certificate_directory_sync.py`.
