# Restored bodies stay on the node that got the POST (open)

- **Found by:** a model tester.
- **How it showed:** 130 nodes pruned an epoch, and 6 remained. The ledger posted the epoch again to one of them. After 70 s the other 5 had
  fetched no body, although their audits had raised the alarm. They fetch it only when a client reads it.
- **Cause:** `Retention::review_epochs` excludes every epoch that was once marked saved, and nothing removes that mark.
- **An attempt:** retention also took the saved epochs that a peer offers raw, once discovery had finished and all known peers had fewer
  droplets than the epoch has symbols. In the test below the node then fetched 8 of 20 epochs instead of none. The cause of the rest was not
  found, and the change was not run on processes, so it is not included.
- **Left to try:** completing that change. It must not make a node that a partition leaves beside one archive store all saved history.
- **Test:** `a_node_fetches_a_saved_epoch_raw_only_if_the_known_peers_cannot_rebuild_it`, an expected failure.
