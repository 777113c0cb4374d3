# An archive node hashes 256 headers for each body

- **Found by:** a model that tested commands with pins and ledgers, on d4ea747a. fbac5cc6 has it too.
- **How it showed:** serving a CometBFT chain took 1.7 ms of CPU for each block, 30 to 40 times that of a node with raw bodies. The proof of an epoch
  of 7,000 blocks delayed SIGTERM by 24 s.
- **Cause:** `find_body` read one header to verify each body, and the store expands a header's whole segment.
- **Fix:** `archive/header_cache.rs` keeps the last eight segments. The store's own cache has one, for which concurrent readers would compete.
- **Test:** `interleaved_readers_read_each_segment_once` in that file, and the script.
- **Result:** a rebuild of 7,440 blocks takes the server 1.05 CPU s, against 10.6 before and 0.39 with raw bodies. Each body still opens its file.
- **Cost:** up to 2 MiB of compact headers, and one further segment.
