# `import` ignored SIGTERM below a pin

- **Found by:** a model tester (clients, leads, operator's tools and long histories).
- **How it showed:** with the last block pinned, it encoded the rest of 2,000 epochs after the signal.
- **Cause:** only the scan of an input checked the flag, and that had ended when the import read ahead to the pin.
- **Fix:** each group that was read ahead checks it too.
- **Cost:** none.
- **Tests:** `import_that_has_read_ahead_to_the_pin_stops_at_a_signal`, `checks/regressions/pinned_import_ignores_signal.py`.
