# A large POST delays reads of older blocks (open)

- **Found by:** a model that tested the fix for a neighbor that ends a follower's wait for certificates, which caused it.
- **How it showed:** after a large batch of new blocks, reads of older blocks of the same interval took 25 s, in 2 of 2 runs.
- **Cause:** the wait for the batch's certificates covers the whole interval.
- **Fix:** none was tried. The earlier fix stays, since an omitted certificate is worse.
- **Test:** `checks/regressions/new_batch_delays_old_reads.py`, an expected failure.
