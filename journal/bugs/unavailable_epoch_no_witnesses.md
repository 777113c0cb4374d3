# A lost epoch left the network without witnesses

- **Found by:** a model that tested the newest code on real processes.
- **How it showed:** epoch 0 was lost, and 8 nodes held all later blocks raw. `rebuild --from-height 128` exited 3, since no peer
  denied their certificates.
- **Cause:** a node announced `Syncing` for as long as it retried an unavailable epoch, and such a node is no witness.
- **Fix:** epochs that were found unavailable do not count as history that is being fetched.
- **Cost:** none.
- **Tests:** `node_that_lacks_only_unavailable_epochs_does_not_announce_syncing`,
  `checks/regressions/unavailable_epoch_no_witnesses.py`.
