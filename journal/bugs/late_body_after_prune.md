# A late body made a pruned epoch partly raw again

- **Found by:** a model, with the testnet's check, in both of two runs.
- **How it showed:** a newcomer of 3 Mbit/s ended with a few bodies of a saved epoch on disk. Only a second rebuild could have removed them.
- **Cause:** its holders pruned the epoch, and droplets finished it. The requests for bodies from before were still under way, and only a cancelled one is discarded after a prune.
- **Fix:** once a slice is stored, the node cancels the requests for that epoch's bodies that it no longer needs.
- **Test:** `body_that_droplets_have_overtaken_is_not_stored_after_the_prune`. The scenario then passed twice.
