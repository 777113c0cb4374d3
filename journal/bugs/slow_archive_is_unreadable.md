# An archive whose reads take over 2 s is never read

- **Found by:** a model that tested the fix of [hung_archive_stops_followers](hung_archive_stops_followers.md), which caused it.
- **How it showed:** with 3 s for each read, a stream of archived blocks aborted with no record.
- **Cause:** every caller abandoned a read after 2 s, and its retry started again. That helps only where the first read fills a cache.
- **Fix:** streams, slices, proofs and repairs wait 30 s, after which the disk is reported as hung. So does one peer's request at a time; the other
  `serve` threads keep the 2 s. A long read takes a body permit of the archive's own, so new blocks do not wait for it.
- **Test:** `slow_read_fails_only_the_callers_with_a_short_timeout` in `crates/node/src/archive/timeout.rs`, and the script. No test has a peer fetch
  from a slow archive.
- **Cost:** a disk that hangs holds one `serve` thread, one upload slot and each other reader for 30 s, once for each of up to four files. A node with
  very large blocks can hold one more body in memory.
- **Rejected:** keeping a late result for the retry. A request for several bodies, or a slice, starts from its first body again.
