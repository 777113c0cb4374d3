# Empty offers filled memory beside a paused consumer

- **Found by:** a model tester of liars, in release 0.3.0.
- **How it showed:** while a decoded epoch waited for its consumer, one host's empty `Droplets` offers grew memory by 3 MB/s without end.
- **Cause:** each offer appended its sender to a list, which a pass cleared only if an epoch was incomplete.
- **Fix:** the list is a set, and every pass clears it. Resident memory stays at 39 MiB for the script's 60 s.
- **Cost:** none.
- **Tests:** `offers_for_an_epoch_that_waits_for_its_consumer_take_no_memory`, `checks/regressions/droplet_offers_memory.py`.
