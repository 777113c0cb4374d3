# An overlap dropped uncertified blocks

- **Found by:** a model that tested the operator's tools.
- **How it showed:** `import` reported a gap, and the `keep:` line of `verify --archive` omitted unsaved heights.
- **Cause:** a repeated record discarded the pending blocks after it, even if its id was the same.
- **Fix:** only a record with another id does.
- **Cost:** none.
- **Tests:** `repeated_blocks_do_not_discard_their_uncertified_descendants`,
  `checks/regressions/overlap_drops_uncertified_blocks.py`.
