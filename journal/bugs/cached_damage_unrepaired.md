# The page cache hid the decay of the only copy of a body

- **Found by:** the authors, as the untried part of [unread_damage_skipped](unread_damage_skipped.md). A model then showed it on a loop device.
- **How it showed:** a bit flipped on the device of a running node. After two passes of the scrub, `next_height` was still the tip. After a new
  mount the block got 503.
- **Cause:** the scrub read through the page cache, and its own reads kept those pages cached.
- **Fix:** once a ledger has posted, the scrub of unsaved bodies also reads them with `O_DIRECT`. If the device returns other bytes or a media error,
  the node overwrites the frames with the cached ones, which must match their checksums. If that fails, it appends them to the next generation.
- **Rejected:** evicting the pages, which discards the last intact copy.
- **Cost:** up to 8 MiB/s of reads from the device on such a node, and twice that for bodies that are not cached.
- **Left:** other nodes, other files and file systems without `O_DIRECT` are still scrubbed through the page cache.
- **Tests:** `damage_that_the_page_cache_hides_is_repaired_before_a_reboot`, `checks/regressions/cached_damage_unrepaired.py`.
