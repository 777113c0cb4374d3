# Three uploads within the limit are refused (open)

- **Found by:** a model that tested the fix of [`concurrent_posts_refused`](concurrent_posts_refused.md).
- **How it showed:** three ledgers each posted 10 MB at 2 MB/s under a limit of 16 MiB, so 30 MB of the 32 MiB for all
  bodies. 7 and 9 of 18 requests got 503, against 12 in the previous release. Nothing is lost, and retries succeed.
- **Cause:** half of that space is the overflow, which one body takes whole, whatever its size. The other two exceed the
  other half, and their wait evicts an upload.
- **Considered, not built:** lending the unused overflow can deadlock the bodies that borrow it. A fix needs one pool that
  grants space by the declared lengths, so that some body can always finish.
- **Test:** `checks/regressions/three_posts_refused.py`, an expected failure.
