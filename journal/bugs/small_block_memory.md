# An epoch of tiny blocks exceeded the memory limit (partly fixed)

- **Found by:** a model that tested the clients.
- **How it showed:** sealing 256 MiB of blocks of 256 bytes took 464 MiB under a limit of 128. Blocks of 16 KiB stay within it.
- **Cause:** several structures had an entry for each block of an epoch, a million here, outside all budgets: each layout's
  headers, the index of the raw log, and the copies and scans of that index that the scrub made.
- **Fix:** the peak is 49 MiB under a limit of 64.
  - The layout of an epoch of over 20,000 blocks keeps 8 bytes of each, and reads headers in pages (`epoch_headers.rs`). If a read
    fails, a true symbol is refused, so the decoder then fails as a local fault, and its verdicts are discarded.
  - The index takes 7 bytes for each block, or 11 if they were written out of order (`frame_log/index.rs`). A first version took 40,
    and reached 95 MiB. Opening a log and the scrub keep no scan, and the scrub does not copy the index.
- **Not chosen:** sealing at a block count would move the epochs of existing chains. No limit can be refused at the start, since
  the genesis file has no least block size. Closing large logs early would make each switch between epochs scan a million frames.
  A refusal by the stored epochs would not keep the bound while they grow, and would make an unattended restart fail. An index that
  reads frame headers from the log could no longer restore a damaged one, which would lose a sole holder's body.
- **Cost:** such an epoch's headers are read and hashed again for each pass. A log with a repeated key is scanned once more by
  the scrub.
- **Related:** [imports](small_block_import_memory.md) and [joins](small_block_join_memory.md) needed other fixes.
- **Left:** a node indexes up to 16 raw epochs at once, so three such epochs can exceed a limit of 64 MiB, and 16 take 112 MB.
  Smaller blocks take more. That needs an index in a file of its own. Recovering a damaged raw log keeps a whole scan, and `sign-manifests` holds a whole epoch.
- **Tests:** `checks/regressions/small_block_memory.py`,
  `epoch_of_small_blocks_is_decoded_and_its_unreadable_headers_blame_no_source`,
  `layout_with_a_header_reader_has_the_same_symbols_and_reports_a_failed_or_false_read`.
  `checks/regressions/small_block_index_memory.py` and `index_takes_few_bytes_for_each_small_body_in_any_order` test the index.
  `index_memory_does_not_grow_with_the_raw_epochs` is an expected failure.
