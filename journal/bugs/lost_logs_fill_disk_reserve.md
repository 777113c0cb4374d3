# The fetch of lost logs filled the disk

- **Found by:** a model tester of [that fetch](copy_during_prune_stays_damaged.md), which caused it. No release has the bug.
- **How it showed:** a follower lost 14 unsaved logs and had room for 8. It wrote until the disk was full, and stored no new block.
- **Cause:** every lost epoch counted as partly raw, and the completion of such an epoch ignores the disk reserve.
- **Fix:** an epoch without any stored body counts as partly raw only while it fits outside the reserve, beside the other incomplete ones.
- **Still open:** without room for one epoch, a lost log is neither fetched nor proven, so `local_error` stays until space is freed or an audit draws that epoch.
  `lost_log_is_released_on_a_proof_without_room_for_an_epoch` is its expected failure.
- **Failed attempt:** the first such epoch was decoded for a proof, and never stored. In the protocol's test network, 12 holders then released it. With 4, too few for a proof, it
  was still lost after 10 minutes, with the one decoder that had been opened for it. That takes an epoch of memory, or a scratch file within the reserve, and no later lost log gets
  a turn. A fix also needs to close the decoder, and to rotate among the lost epochs with a growing delay. The attempt was undone.
- **Tests:** `lost_logs_are_fetched_only_outside_the_disk_reserve`, `checks/regressions/lost_logs_fill_disk_reserve.py`.
