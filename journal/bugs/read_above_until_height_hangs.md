# A read above `--until-height` gets no answer

- **Found by:** a model tester, by reading the code.
- **How it showed:** a `rebuild --until-height 100` with a paused consumer had 200 headers. A read of the unsealed block 190 got no
  response in 75 s. An embedded node with `until_height` runs the same code.
- **Cause** (from reading the code): unsealed bodies above `sync_heights` are never requested (`get_unsealed_sync_heights`), and
  `watch_unavailable_blocks` counts the wait for one as idle, so it is never reported unavailable.
- **Fix:** none yet.
- **Test:** `checks/regressions/read_above_until_height_hangs.py`, an expected failure.
