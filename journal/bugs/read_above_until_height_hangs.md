# A read above `--until-height` got no answer

- **Found by:** a model tester, by reading the code.
- **How it showed:** a `rebuild --until-height 100` with a paused consumer had 200 headers. A read of the unsealed block 190 got no
  response in 75 s. An embedded node with `until_height` runs the same code.
- **Cause:** unsealed bodies above `sync_heights` were never requested (`get_unsealed_sync_heights`), and
  `watch_unavailable_blocks` counted the wait for one as idle, so it was never reported unavailable.
- **Fix:** the node requests the unsealed bodies that a read needs above that height, as it does sealed ones. A read of any block
  above it, also a sealed one, can now be reported unavailable.
- **Cost:** the download of those bodies.
- **Tests:** `read_above_sync_heights_requests_its_unsealed_body`, `read_above_sync_heights_is_unavailable_without_a_holder`,
  `checks/regressions/read_above_until_height_hangs.py`.
