# One peer makes a correct `--advertise` undialable (open)

- **Found by:** a model that tested the fixes of the store.
- **How it showed:** `is_dialable` stayed false although three peers had dialed the node.
- **Cause:** the fix in `stale_advertise_is_dialable.md` asked only the node's sole outbound peer, whose dial-backs failed.
- **Failed attempt:** after one failure, the node also asks inbound peers. That change stays, but the script failed 2 of 2 runs with it.
- **Test:** `checks/regressions/one_seed_denies_advertised_port.py`, an expected failure.
