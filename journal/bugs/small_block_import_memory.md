# An import of tiny blocks exceeded the memory limit

- **Found by:** a model that fixed [`small_block_memory`](small_block_memory.md).
- **How it showed:** importing an epoch of 64 MiB in blocks of 256 bytes took 177 MiB under a limit of 64.
- **Cause:** the reader kept the header and the location of each block until its epoch was written, and the layout kept the
  headers again. Each thread had such an epoch. The spool counted only the bytes of its bodies.
- **Fix:** the peak in that case is 19 MiB. `verify --archive` has the same reader and layout.
  - Adjacent records take 8 bytes each (`import/record_range.rs`), and their headers are read from the store.
  - An epoch of over 20,000 blocks has a layout that reads headers in pages, and no other epoch is read meanwhile.
  - The spool charges 384 bytes more for each body in memory.
- **Cost:** such epochs are imported one at a time. Headers are read once more for bodies that are stored raw or only verified.
- **Left:** 16 bytes for each block of an epoch, and the [index of an unsealed tail](small_block_memory.md).
- **Tests:** `split_range_returns_the_appended_locations`, `checks/regressions/small_block_import_memory.py`.
