# Commands timed out while headers descended from a pin

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** `verify --network` gave up after 20 s, although its peers were sending the headers below a distant pin. `get` had the
  same loop.
- **Cause:** only a higher tip counted as progress, and the first pass below a pin stores no header.
- **Fix:** the status has `anchor_height`, and `Status::has_header_progress` is the one definition that `verify`, `get` and `rebuild` use.
- **Cost:** none.
- **Tests:** `falling_anchor_is_header_progress`, `checks/regressions/distant_pin_times_out.py`.
