# Restored bodies stayed on the node that got the POST

- **Found by:** a model tester.
- **How it showed:** 130 nodes pruned an epoch, and 6 remained. The ledger posted the epoch again to one of them. After 70 s the other 5 had
  fetched no body, although their audits had raised the alarm. Once that node had stopped, the epoch was lost again.
- **Cause:** `Retention::review_epochs` excluded every epoch that was once marked or estimated as saved, and nothing removes that mark.
- **Fix:** retention also selects such an epoch if a peer offers it raw, discovery has finished, and all known peers have fewer droplets
  than it has symbols (`has_lost_holders`). Suspects and addresses that were not dialed count as holders. The subnet caps apply, so
  that one host's claims cannot prevent the fetch. With the fix, the 5 nodes had 12 epochs after 4 s.
- **A failed attempt** fetched 8 of 20 epochs in the test. Each fetch raises the demand for peers, which restarts discovery and so ended the
  selection for some seconds. A selected epoch now stays selected while its holders are too few.
- **Cost:** a partition that leaves a node with under 86 slices and a raw holder looks the same, since departed hosts time out too. The node
  then stores what that holder offers, up to its disk reserve, and prunes it with a new proof once the partition ends.
- **A bug in the fix:** a model tester's partitioned nodes so stored all 30 epochs, while `unsaved_epoch_count` was 0 and no alarm was raised.
  That count and `tail_alarm` now include raw epochs with a saved mark that the known peers cannot rebuild
  (`restored_epochs_count_as_unsaved_and_raise_the_tail_alarm_also_after_a_restart`). The fetch itself stays. The raw holder's own mark
  cannot tell the cases apart, since a node that got the POST has it too, and ignoring timeouts would lose history whose hosts were switched off.
- **Limit:** made-up addresses in 86 subnets delay the fetch until their dials have failed. Liars that answer from that many prevent it.
- **Tests:** `a_node_fetches_a_saved_epoch_raw_only_if_the_known_peers_cannot_rebuild_it`,
  `restored_epochs_keep_the_disk_reserve_and_are_pruned_once_their_holders_return`,
  `a_node_fetches_no_saved_epoch_again_that_a_low_min_saved_slices_saves`; `checks/regressions/restored_bodies_not_fetched.py`.
  That limit is the expected failure `claims_without_droplets_do_not_prevent_the_fetch_of_a_restored_epoch`.
